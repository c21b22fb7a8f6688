package inspect

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/backup"
	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/meta/member"
	"github.com/spanfold/spanfold/internal/rules"
	"github.com/spanfold/spanfold/internal/ruleset"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/storage/object"
)

// catalog is the part of a cluster's metadata that says what its nodes must hold.
type catalog struct {
	databasePath string
	revision     meta.Revision
	objects      map[string]*state.Object
	streams      map[state.StreamID]*state.Stream
	// cutPositions holds the position up to which each stream is durable on both replicas.
	cutPositions map[state.StreamID]int64
}

func (catalog *catalog) addEntry(entry meta.Entry) error {
	catalog.revision = max(catalog.revision, entry.Revision)
	switch {
	case strings.HasPrefix(entry.Key, state.ObjectPrefix):
		return visitDecoded(entry, func(stored *state.Object) { catalog.objects[stored.Name] = stored })
	case strings.HasPrefix(entry.Key, state.KindStream.Range().Start):
		return visitDecoded(entry, func(record *state.Stream) { catalog.streams[record.ID] = record })
	case entry.Key == state.CoordinatorRecord.Key():
		return visitDecoded(entry, func(record *state.Coordinator) { catalog.cutPositions = record.Latest.Positions })
	}
	return visitDecoded(entry, func(*json.RawMessage) {})
}

// addLossEntry saves entry if Snapshot.HasLoss depends on it.
func (inspection *inspection) addLossEntry(entry meta.Entry) error {
	losses := &inspection.losses
	switch {
	case strings.HasPrefix(entry.Key, state.KindLoss.Range().Start):
		return visitDecoded(entry, losses.AddLoss)
	case strings.HasPrefix(entry.Key, state.KindGap.Range().Start):
		return visitDecoded(entry, func(gap *state.Gap) { losses.Gaps = append(losses.Gaps, gap) })
	case entry.Key == state.SettingsRecord.Key():
		return visitDecoded(entry, func(settings *state.Settings) { losses.Settings = *settings })
	case entry.Key == state.CoordinatorRecord.Key():
		return visitDecoded(entry, func(record *state.Coordinator) { losses.Coordinator = *record })
	}
	return nil
}

func visitDecoded[Record any](entry meta.Entry, visit func(*Record)) error {
	record, err := state.Decode[Record](entry)
	if err == nil {
		visit(record)
	}
	return err
}

type keyRecord struct {
	Key      string        `json:"key"`
	Revision meta.Revision `json:"revision"`
	Value    any           `json:"value"`
}

func (reader *fileReader) readDatabase() error {
	entries, err := member.ReadDatabase(reader.report.Path)
	if err != nil {
		return err
	}
	loaded := &catalog{databasePath: reader.report.Path, objects: map[string]*state.Object{}, streams: map[state.StreamID]*state.Stream{}}
	if entries, err = state.CatalogLayout.ExpandPages(entries); err != nil {
		return err
	}
	if entries, err = ruleset.ResolveStoredSets(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		record := keyRecord{Key: entry.Key, Revision: entry.Revision, Value: json.RawMessage(entry.Value)}
		if strings.HasPrefix(entry.Key, state.RuleSetPrefix) || strings.HasPrefix(entry.Key, state.RuleVersionPrefix) {
			record.Value, err = reader.decodeRules(entry.Value)
		} else {
			err = cmp.Or(loaded.addEntry(entry), reader.addLossEntry(entry))
		}
		if err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		reader.addRecord(0, "key", record)
	}
	// The database's path is CLUSTER/NODE/meta/GENERATION/member/snap/db.
	clusterDirectory := filepath.Join(reader.report.Path, "../../../../../..")
	if other := reader.catalogs[clusterDirectory]; other == nil || other.revision < loaded.revision {
		reader.catalogs[clusterDirectory] = loaded
	}
	return nil
}

func (reader *fileReader) readRuleArchive(data []byte) error {
	entries, err := ruleset.DecodeArchive(data)
	for index := 0; index < len(entries) && err == nil; index++ {
		record := keyRecord{Key: entries[index].Key, Value: json.RawMessage(entries[index].Value)}
		if strings.HasPrefix(record.Key, state.RuleSetPrefix) {
			record.Value, err = reader.decodeRules(entries[index].Value)
		}
		reader.addRecord(0, "key", record)
	}
	return err
}

// decodeRules must receive a file's sets in order. It also records the rule versions, with which the rows of runs and
// results are decoded.
func (reader *fileReader) decodeRules(encoded []byte) (formatted []*api.Rule, err error) {
	if reader.lastRuleSet, err = rules.DecodeNextSet(reader.lastRuleSet, encoded); err != nil {
		return nil, err
	}
	_, ruleList := rules.SplitTeams(reader.lastRuleSet)
	isParsed := func(rule *rules.Rule) bool { return rule.Query != nil }
	if err := rules.ParseQueries(slices.DeleteFunc(slices.Clone(ruleList), isParsed)); err != nil {
		return nil, err
	}
	formatted = make([]*api.Rule, len(ruleList))
	for index, rule := range ruleList {
		reader.versions[rule.Version], formatted[index] = rule, rules.FormatRule(rule)
	}
	return formatted, nil
}

func (reader *fileReader) readEtcdLog() error {
	err := member.ScanLogFile(reader.report.Path, func(offset int64, entry member.LogEntry) { reader.addRecord(offset, "log_entry", entry) })
	if errors.Is(err, io.ErrUnexpectedEOF) {
		reader.report.Note = fmt.Sprintf("the last record is torn, as after a crash: %v", err)
		return nil
	}
	return err
}

func (reader *fileReader) readEtcdSnapshot() error {
	lastEntry, err := member.ReadSnapshotFile(reader.report.Path)
	if err == nil {
		reader.addRecord(0, "log_entry", lastEntry)
	}
	return err
}

func (reader *fileReader) readRoster() error {
	roster, err := member.ReadRoster(reader.report.Path)
	if err == nil {
		reader.addRecord(0, "members", roster)
	}
	return err
}

type ruleSetRecord struct {
	state.Activation
	Rules []*api.Rule `json:"rules"`
}

func (reader *fileReader) readManifest() error {
	encoded, err := os.ReadFile(reader.report.Path)
	if err != nil {
		return err
	}
	manifest, err := backup.DecodeManifest(encoded)
	if err != nil {
		return err
	}
	reader.losses.Settings, reader.losses.Coordinator.FirstWindow = manifest.Settings, manifest.SealedBefore
	for _, loss := range manifest.Losses {
		reader.losses.AddLoss(loss)
	}
	reader.losses.Gaps = append(reader.losses.Gaps, manifest.Gaps...)
	for _, entry := range manifest.Entries {
		reader.requiredBy[filepath.Join(filepath.Dir(reader.report.Path), entry.FormatPath())] = reader.report.Path
	}
	for _, set := range manifest.RuleSets {
		formatted, err := reader.decodeRules(set.Encoded)
		if err != nil {
			return fmt.Errorf("rule set %d: %w", set.Number, err)
		}
		reader.addRecord(0, "rule_set", ruleSetRecord{Activation: set.Activation, Rules: formatted})
	}
	manifest.RuleSets = nil
	reader.addRecord(0, "manifest", manifest)
	return nil
}

// reportMissingFiles checks the objects of each backup, and of each worker that an inspected etcd database describes.
func (inspection *inspection) reportMissingFiles() {
	for directory, id := range inspection.nodeIDs {
		loaded := inspection.catalogs[filepath.Join(directory, "..")]
		if loaded == nil {
			continue
		}
		for _, stored := range loaded.objects {
			if slices.Contains(stored.Holders, id) {
				path := filepath.Join(directory, "objects", object.FormatFileName(stored.Name))
				inspection.requiredBy[path] = loaded.databasePath
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(inspection.requiredBy)) {
		if _, err := os.Stat(path); err != nil {
			inspection.VisitReport(Report{Path: path, Format: "missing", Error: fmt.Sprintf("the file is missing, and %s requires it", inspection.requiredBy[path])})
		}
	}
}
