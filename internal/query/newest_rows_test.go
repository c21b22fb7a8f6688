package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/pipeline/merge"
)

func TestNewestRowsDoNotDependOnArrivalOrder(t *testing.T) {
	const groupCount, windowCount = 12, 8
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		newest := newestRows{count: 1 + random.IntN(groupCount), byGroup: map[string]*newestRow{}}
		var newestWindowEnds [groupCount]int64
		for _, index := range random.Perm(groupCount * windowCount)[:30] {
			group, windowEnd := index%groupCount, int64(1+index/groupCount)
			newestWindowEnds[group] = max(newestWindowEnds[group], windowEnd)
			key := merge.ResultKey{WindowEnd: windowEnd, GroupKey: []byte{byte(group)}}
			if err := newest.addRow(key, fmt.Append(nil, group, windowEnd)); err != nil {
				t.Fatal(err)
			}
		}
		var actual, expected []string
		for _, row := range newest.sorted {
			actual = append(actual, string(row.value))
		}
		for windowEnd := int64(windowCount); windowEnd > 0; windowEnd-- {
			for group, newestWindowEnd := range newestWindowEnds {
				if newestWindowEnd == windowEnd && len(expected) < newest.count {
					expected = append(expected, fmt.Sprint(group, windowEnd))
				}
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("seed=%d: the rows are %q, expected %q", seed, actual, expected)
		}
	}
}
