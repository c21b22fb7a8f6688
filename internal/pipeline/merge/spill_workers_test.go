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

func openSpill(tb testing.TB, tables []*runTable, workerCount int) sortedtable.Iterator {
	scheduler := fixedScheduler{platform.NewSystemScheduler(), workerCount}
	sizes, err := measureVersions(scheduler, tables, 0)
	otlptest.CheckNoError(tb, err)
	planned := spill{version: spilledVersion, tables: tables, byteCount: sizes[spilledVersion]}
	rows, err := premergeRanges(planSpillWorkers(scheduler, planned.byteCount), planned)
	otlptest.CheckNoError(tb, err)
	return rows
}

func TestWorkersSpillTheSameRows(t *testing.T) {
	for _, groupCount := range []int{1, 3, 5000} {
		tables := generateRunTables(t, 5, 3000, groupCount)
		actual, expected := formatRows(t, openSpill(t, tables, 4)), formatRows(t, mergeRange(tables, SelectVersion(spilledVersion)))
		if len(actual) < len(tables) || !slices.Equal(actual, expected) {
			t.Errorf("group_count=%d: 4 workers spill %d rows, which differ from the %d expected ones", groupCount, len(actual), len(expected))
		}
	}
}

// BenchmarkSpill measures and spills what one of 24 partitions receives of 10M groups per minute in one flush.
func BenchmarkSpill(b *testing.B) {
	for _, tableCount := range []int{600, 30} {
		tables := generateRunTables(b, tableCount, 600_000/tableCount, 400_000)
		for _, workerCount := range []int{1, 3} {
			b.Run(fmt.Sprintf("tables=%d/workers=%d", tableCount, workerCount), func(b *testing.B) {
				for b.Loop() {
					_, err := aggregate.WriteRun(openSpill(b, tables, workerCount))
					otlptest.CheckNoError(b, err)
				}
			})
		}
	}
}
