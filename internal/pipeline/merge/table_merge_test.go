package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/base/platform"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

const spilledVersion rules.Version = 2

// generateRunTables returns tables with rowCount rows of spilledVersion each, between a tenth as many of two others.
func generateRunTables(tb testing.TB, tableCount, rowCount, groupCount int) (tables []*runTable) {
	random := rand.New(rand.NewPCG(1, 0))
	for tableIndex := range tableCount {
		var keys []string
		for version := spilledVersion - 1; version <= spilledVersion+1; version++ {
			for index := 0; index < rowCount && (version == spilledVersion || index < rowCount/10); index++ {
				key := fmt.Appendf(aggregate.AppendKeyPrefix(nil, version), "customer-%08d/checkout", random.IntN(groupCount))
				keys = append(keys, string(key))
			}
		}
		slices.Sort(keys)
		writer := newShardWriter()
		for _, key := range slices.Compact(keys) {
			writer.Add([]byte(key), []byte{0x41, byte(1 + tableIndex%100)})
		}
		reader, err := sortedtable.OpenBytes(writer.Finish())
		otlptest.CheckNoError(tb, err)
		tables = append(tables, &runTable{Reader: reader})
	}
	return tables
}

// fixedScheduler gives every computation workerCount workers.
type fixedScheduler struct {
	platform.Scheduler
	workerCount int
}

func (scheduler fixedScheduler) CountWorkers(time.Duration) int { return scheduler.workerCount }

// openMerges returns the spilled and the remaining rows of tables.
func openMerges(tb testing.TB, tables []*runTable, workerCount int, hasMembers bool) (spilled, remaining sortedtable.Iterator) {
	scheduler := fixedScheduler{platform.NewSystemScheduler(), workerCount}
	sizes, err := measureVersions(scheduler, tables, 0)
	otlptest.CheckNoError(tb, err)
	spilled, err = spill{version: spilledVersion, tables: tables, byteCount: sizes[spilledVersion]}.openRows(scheduler, hasMembers)
	otlptest.CheckNoError(tb, err)
	remaining, err = selectRemainingRows(tables, []rules.Version{spilledVersion}).openRows(scheduler)
	otlptest.CheckNoError(tb, err)
	return spilled, remaining
}

func TestWorkersMergeTheSameRows(t *testing.T) {
	for _, groupCount := range []int{1, 3, 5000} {
		tables := generateRunTables(t, 5, 3000, groupCount)
		scanVersions := func(versions ...rules.Version) (inputs []sortedtable.Iterator) {
			for _, version := range versions {
				inputs = append(inputs, tableMerge{tables: tables}.scanTables(SelectVersion(version))...)
			}
			return inputs
		}
		checkRows := func(name string, actualRows, expectedRows sortedtable.Iterator) {
			if actual, expected := formatRows(t, actualRows), formatRows(t, expectedRows); len(actual) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("group_count=%d: the %d %s rows differ from the %d expected ones", groupCount, len(actual), name, len(expected))
			}
		}
		for _, workerCount := range []int{1, 4} {
			copied, remaining := openMerges(t, tables, workerCount, true)
			checkRows("copied", copied, sortedtable.Merge(scanVersions(spilledVersion)))
			checkRows("remaining", remaining, aggregate.MergeRows(scanVersions(spilledVersion-1, spilledVersion+1)))
			merged, _ := openMerges(t, tables, workerCount, false)
			checkRows("merged", merged, aggregate.MergeRows(scanVersions(spilledVersion)))
		}
	}
}

// BenchmarkSpill measures, spills and merges what one partition receives in one flush: one of 24 with 10M groups per
// minute, and one of 141 with 30M.
func BenchmarkSpill(b *testing.B) {
	for _, shape := range []struct{ tableCount, groupCount int }{{600, 400_000}, {30, 400_000}, {141, 200_000}} {
		tables := generateRunTables(b, shape.tableCount, 600_000/shape.tableCount, shape.groupCount)
		for _, workerCount := range []int{1, 3} {
			b.Run(fmt.Sprintf("tables=%d/workers=%d", shape.tableCount, workerCount), func(b *testing.B) {
				for b.Loop() {
					spilled, remaining := openMerges(b, tables, workerCount, false)
					shard, err := aggregate.WriteRun(spilled)
					otlptest.CheckNoError(b, err)
					_, err = aggregate.WriteRun(remaining)
					otlptest.CheckNoError(b, err)
					b.ReportMetric(float64(len(shard)), "shard-bytes")
				}
			})
		}
	}
}
