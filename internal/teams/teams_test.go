package teams

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/rules/traceql"
)

// encodeResource takes keys and values. The value "[]" is an array that holds "x".
func encodeResource(pairs ...string) []byte {
	resource := &resourcepb.Resource{}
	for pair := range slices.Chunk(pairs, 2) {
		value := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: pair[1]}}
		if pair[1] == "[]" {
			element := &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: "x"}}
			value.Value = &commonpb.AnyValue_ArrayValue{ArrayValue: &commonpb.ArrayValue{Values: []*commonpb.AnyValue{element}}}
		}
		resource.Attributes = append(resource.Attributes, &commonpb.KeyValue{Key: pair[0], Value: value})
	}
	encoded, _ := proto.Marshal(resource)
	return encoded
}

// buildSet names the teams by their indexes.
func buildSet(t testing.TB, selectors ...string) *Set {
	var teamList []api.Team
	for index, text := range selectors {
		teamList = append(teamList, api.Team{Name: fmt.Sprint(index), Selector: text})
	}
	set, err := NewSet(teamList)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestFirstMatchingTeamOwnsResource(t *testing.T) {
	set := buildSet(t, `{ resource.a = "x" && resource.b != "y" }`, `{ resource.a =~ "x.*" }`, `{ resource.a = nil && resource.b !~ "y|z" }`)
	for _, test := range []struct {
		attributes []string
		expected   int
	}{
		{[]string{"a", "x", "b", "z"}, 0}, {[]string{"a", "x"}, 1}, {[]string{"a", "x\nx", "a", "x", "b", "z"}, 1},
		{[]string{"a", "[]", "b", "w"}, 2}, {[]string{"a", "y", "a", "x"}, NoOwner}, {[]string{"b", "z"}, NoOwner}, {nil, NoOwner},
	} {
		if owner := set.FindOwner(encodeResource(test.attributes...)); owner != test.expected {
			t.Errorf("the owner of %q is %d, expected %d", test.attributes, owner, test.expected)
		}
	}
}

func TestIndexAndOwnershipsAgreeWithLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []string{"", "x", "xy", "xz", "y", "yx", "X", "[]"}
	comparisons := []string{
		`= "x"`, `= "xy"`, `= ""`, `!= "x"`, `= nil`, `!= nil`, `=~ "x.*"`, `=~ "x[yz]?"`, `=~ "y|xz"`, `=~ "(?i)x"`, `=~ ".*x"`, `=~ "^(x|y)x*$"`, `!~ "x.+"`,
	}
	generateComparison := func() string {
		return fmt.Sprintf("resource.%c %s", 'a'+random.IntN(2), comparisons[random.IntN(len(comparisons))])
	}
	for range 300 {
		var selectors []string
		for len(selectors) < 6 {
			text := "{ " + generateComparison() + []string{"", " && " + generateComparison(), " || " + generateComparison()}[random.IntN(3)] + " }"
			if !slices.Contains(selectors, text) {
				selectors = append(selectors, text)
			}
		}
		set := buildSet(t, selectors...)
		for valueIndex := range len(values) * len(values) {
			resource := encodeResource("a", values[valueIndex%len(values)], "b", values[valueIndex/len(values)])
			expected := slices.IndexFunc(set.index.selectors, func(candidate *selector) bool { return candidate.condition(resource) })
			if owner := set.FindOwner(resource); owner != expected {
				t.Fatalf("%q: the owner of %q is %d, expected %d", selectors, resource, owner, expected)
			}
			for index, team := range set.List() {
				decoded, err := DecodeOwnership(set.GetOwnership(team.Name).Encode())
				if err != nil || decoded.Owns(resource) != (index == expected) {
					t.Fatalf("%q: team %d disagrees with the owner %d of %q; error %v", selectors, index, expected, resource, err)
				}
			}
		}
	}
}

func TestOwnershipDependsOnlyOnOverlappingEarlierSelectors(t *testing.T) {
	const own = `{ resource.a =~ "cart-.*" }`
	expected := buildSet(t, `{ resource.a = "x" }`, own).GetOwnership("1").Encode()
	for earlier, isEqual := range map[string]bool{
		`{ resource.a =~ "(care|pay)-.*" }`: true, `{ resource.b = "y" && (resource.a = "cart" || resource.a = "z") }`: true,
		`{ resource.a = "cart-1" }`: false, `{ resource.b = "y" }`: false, `{ resource.a =~ "car.*" }`: false,
	} {
		if actual := buildSet(t, earlier, `{resource.a=~"cart-.*"}`, `{}`).GetOwnership("1").Encode(); (actual == expected) != isEqual {
			t.Errorf("after %s, the ownership is %s; equal to %s: expected %t", earlier, actual, expected, isEqual)
		}
	}
}

func TestParseRejectsInvalidFiles(t *testing.T) {
	const first = "teams:\n- {name: a, selector: '{ resource.a = \"x\" }'}\n"
	for content, expected := range map[string]string{
		"teams:":                              "teams has no value",
		"":                                    "t.yaml:1",
		first + "- {name: a, selector: '{}'}": `t.yaml:3: duplicate team name "a"`,
		first + "- {name: b, selector: '{resource.a=\"x\"}'}":                                 "would own no span",
		first + "- {name: b, selector: '{ span.a = \"x\" }'}":                                 "is not supported",
		first + "- {name: b, selector: '{ resource.a = 1 }'}":                                 "is not supported",
		first + "- {name: b, selector: '{} | rate()'}":                                        "t.yaml:3: selector",
		first + "- {name: b, selector: '{}', raw_budget: 0}":                                  "raw_budget must be a positive",
		first + "- {name: b, selector: '{}', quota: 1}":                                       "quota",
		first + "- {name: ' b', selector: '{}'}":                                              "space",
		first + "- {name: b, selector: '{}'}\n- {name: c, selector: '{ resource.c != nil }'}": "would own no span",
	} {
		if _, err := Parse("t.yaml", content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned the error %v, expected %q", content, err, expected)
		}
	}
	if set, err := Parse("t.yaml", "teams: []"); set != nil || err != nil {
		t.Errorf("an empty list gave %v and the error %v", set, err)
	}
}

func TestOnlyListedFieldsAreVisible(t *testing.T) {
	for text, expected := range map[string]bool{
		"name": true, "resource.service.name": true, "parent.resource.service.name": true, "trace:rootService": true, "parent:status": true,
		"statusMessage": false, ".service.name": false, "parent.span.service.name": false, "root.resource.a": false, "event:name": false, "link:traceID": false,
	} {
		query, err := traceql.Parse("{} | rate() by (" + text + ")")
		if err != nil || IsVisibleField(query.ListFields()[0]) != expected {
			t.Errorf("%s: expected visible=%t; error %v", text, expected, err)
		}
	}
	if masked := new(Reader).MaskResource(encodeResource("a", "x", "service.name", "s", "service.name", "t")); string(masked) != string(encodeResource("service.name", "s")) {
		t.Errorf("the masked resource is %q", masked)
	}
}

func BenchmarkFindOwner(b *testing.B) {
	for _, format := range []string{`{ resource.service.name = "team%d-api" }`, `{ resource.service.name =~ "team%d-.*" }`} {
		var selectors []string
		for index := range 250 {
			selectors = append(selectors, fmt.Sprintf(format, index))
		}
		set, resource := buildSet(b, selectors...), encodeResource("host.name", "h", "k8s.pod.name", "p", "service.name", "team200-api")
		b.Run(format, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				set.FindOwner(resource)
			}
		})
	}
}
