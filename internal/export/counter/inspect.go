package counter

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
)

// The tables of one partition. Each is a part of its objects' names.
const (
	TableWindows    = "windows"    // For each unsealed window, the rows that the increments so far include.
	TableIncrements = "increments" // One section for each partition.
	TableTotals     = "totals"
)

// Record describes a row to an operator.
type Record struct {
	// Key is set for TableWindows, and the other fields for the other tables.
	Key    []byte            `json:"key,omitempty"`
	Labels string            `json:"labels,omitempty"`
	Values map[string]string `json:"values,omitempty"`
}

// ScanTable decodes one section of the object objectName.
func ScanTable(objectName string, data []byte, visit func(Record)) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	if strings.Contains(objectName, "."+TableWindows+".") {
		rows := table.Scan(nil, nil)
		for rows.Next() {
			visit(Record{Key: append([]byte(nil), rows.Key()...)})
		}
		return rows.Err()
	}
	return VisitGroups(table, false, func(group *Group) error {
		record := Record{Labels: group.Labels.String(), Values: map[string]string{}}
		for _, series := range group.Series {
			name, text := series.Name, fmt.Sprint(series.Value.Float)
			if series.Bound != "" {
				name += labels.FromStrings("le", series.Bound).String()
			}
			if series.Value.Histogram != nil {
				text = series.Value.Histogram.String()
			}
			record.Values[name] = text
		}
		visit(record)
		return nil
	})
}
