package rules

import (
	"fmt"
	"iter"
	"strings"
)

// These follow a rule's name in the names of exported series. No recording rule may end in one.
const (
	BucketSuffix  = ":bucket"
	PartialSuffix = ":partial"
)

// counterSuffixes describes the counters of package promview: each has its rule's name, with suffix in place of ruleSuffix.
var counterSuffixes = []struct{ suffix, ruleSuffix string }{{"_total", ""}, {"_bucket", ""}, {"_count", ""}, {"_sum", ":sum"}}

// nameCollision is a recording rule whose name is that of a counter derived from source.
type nameCollision struct{ rule, source *Rule }

func (collision nameCollision) String() string {
	return fmt.Sprintf("the name of rule %q (team %q) is reserved for a Prometheus series derived from rule %q (team %q); rename one of them",
		collision.rule.Name, collision.rule.Team, collision.source.Name, collision.source.Team)
}

// findNameCollisions ignores the rules' functions, so that editing an expression never creates a collision.
func findNameCollisions(ruleList []*Rule) iter.Seq[nameCollision] {
	return func(yield func(nameCollision) bool) {
		rulesByName := IndexByName(ruleList)
		for _, rule := range ruleList {
			for _, counter := range counterSuffixes {
				base, hasSuffix := strings.CutSuffix(rule.Name, counter.suffix)
				if !hasSuffix || rule.Keep {
					continue
				}
				if source := rulesByName[base+counter.ruleSuffix]; source != nil && !source.Keep && !yield(nameCollision{rule: rule, source: source}) {
					return
				}
			}
		}
	}
}
