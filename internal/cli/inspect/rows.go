package inspect

import (
	"encoding/json"

	"github.com/spanfold/spanfold/internal/aggregate"
	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/pipeline/merge"
	"github.com/spanfold/spanfold/internal/rules/match"
)

// encodedRow is a row whose rule version is in none of the inspected files.
type encodedRow struct {
	RuleVersion string   `json:"rule_version"`
	WindowEnd   int64    `json:"window_end"`
	Group       []string `json:"group"`
	Value       []byte   `json:"value"`
}

type windowRecord struct {
	WindowEnd int64 `json:"window_end"`
	merge.SealedWindow
}

func (reader *fileReader) readResults(data []byte) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	return reader.readFinalRows(0, table.Scan(nil, nil), api.StateSealed)
}

func (reader *fileReader) readFinalRows(offset int64, rows sortedtable.Iterator, resultState string) error {
	for rows.Next() {
		if err := reader.readRow(offset, merge.DecodeResultKey(rows.Key()), rows.Value(), resultState); err != nil {
			return err
		}
	}
	return rows.Err()
}

func (reader *fileReader) readRow(offset int64, key merge.ResultKey, value []byte, resultState string) error {
	if key.Version == merge.WindowVersion {
		record := windowRecord{WindowEnd: key.WindowEnd}
		err := json.Unmarshal(value, &record.SealedWindow)
		reader.addRecord(offset, "window", record)
		return err
	}
	rule := reader.versions[key.Version]
	if rule == nil {
		reader.addRecord(offset, "encoded_row", encodedRow{RuleVersion: key.Version.String(), WindowEnd: key.WindowEnd, Group: match.DecodeGroupKey(key.GroupKey), Value: value})
		return nil
	}
	result, err := aggregate.FormatResult(rule, key.GroupKey, value)
	result.WindowStart, result.State = key.WindowEnd-rule.IntervalSeconds, resultState
	if reader.losses.HasRuleLoss(rule, key.WindowEnd) {
		result.State = api.StatePartial
	}
	reader.addRecord(offset, "result", result)
	return err
}

// readRun converts each residual of a known rule version to the partial result that it alone would give.
func (reader *fileReader) readRun(offset int64, data []byte, windowEnd int64) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	previousVersion, rows := merge.WindowVersion, table.Scan(nil, nil)
	for rows.Next() {
		version, groupKey := aggregate.SplitKey(rows.Key())
		if reader.versions[version] == nil {
			err = reader.readRow(offset, merge.ResultKey{Version: version, WindowEnd: windowEnd, GroupKey: groupKey}, rows.Value(), api.StatePartial)
		} else if version != previousVersion {
			residuals := table.Scan(aggregate.AppendKeyPrefix(nil, version), aggregate.AppendKeyPrefix(nil, version+1))
			err = reader.readFinalRows(offset, merge.FinalizeRuns([]sortedtable.Iterator{residuals}, windowEnd, reader.versions), api.StatePartial)
		}
		if previousVersion = version; err != nil {
			return err
		}
	}
	return rows.Err()
}

// readShard lists rows as they are stored, because one shard may hold only a part of a group.
func (reader *fileReader) readShard(data []byte) error {
	table, err := sortedtable.OpenBytes(data)
	if err != nil {
		return err
	}
	rows := table.Scan(nil, nil)
	for rows.Next() {
		version, key := aggregate.SplitKey(rows.Key())
		record := map[string]any{"rule_version": version.String(), "key": key, "value": rows.Value()}
		reader.addRecord(0, "shard_row", record)
	}
	return rows.Err()
}
