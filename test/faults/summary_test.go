package faults

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// runResult is what one cluster's process reports to the parent.
type runResult struct {
	Episodes              []episodeResult
	AcknowledgedSpanCount uint64
	ViolationCount        int
}

type episodeResult struct {
	FaultNames                             []string
	SealingGap, IngestDelay, RecoveryDelay time.Duration
}

type summaryRow struct {
	faultCount, overlappingCount           int
	sealingGap, ingestDelay, recoveryDelay time.Duration
}

// writeSummary prints the fault counts and the longest delays by fault type.
func writeSummary(output io.Writer, results []runResult) error {
	const totalName = "total"
	rows := map[string]summaryRow{}
	var spanCount uint64
	violationCount := 0
	for _, result := range results {
		spanCount, violationCount = spanCount+result.AcknowledgedSpanCount, violationCount+result.ViolationCount
		for _, episode := range result.Episodes {
			for _, faultName := range episode.FaultNames {
				for _, name := range []string{faultName, totalName} {
					row := rows[name]
					rows[name] = summaryRow{
						faultCount: row.faultCount + 1, overlappingCount: row.overlappingCount + min(len(episode.FaultNames)-1, 1),
						sealingGap: max(row.sealingGap, episode.SealingGap), ingestDelay: max(row.ingestDelay, episode.IngestDelay), recoveryDelay: max(row.recoveryDelay, episode.RecoveryDelay),
					}
				}
			}
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tCOUNT\tOVERLAPPING\tMAX SEALING GAP\tMAX INGEST DELAY\tMAX TIME TO REDUNDANCY")
	writeRow := func(name string) {
		if row, exists := rows[name]; exists {
			fmt.Fprintf(table, "%s\t%d\t%d\t%.1f s\t%.1f s\t%.1f s\n", name, row.faultCount, row.overlappingCount, row.sealingGap.Seconds(), row.ingestDelay.Seconds(), row.recoveryDelay.Seconds())
		}
	}
	for _, faultType := range faultTypes {
		writeRow(faultType.name)
	}
	writeRow(totalName)
	fmt.Fprintf(table, "%d clusters finished; %d acknowledged spans; %d violations\n", len(results), spanCount, violationCount)
	return table.Flush()
}
