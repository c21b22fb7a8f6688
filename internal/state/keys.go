// Package state defines the records that the pipeline keeps in the metadata store, and the
// quantities that derive from them. All times are Unix seconds unless their type is time.Duration.
// A window is identified by its start.
package state

import (
	"encoding/json"
	"fmt"
)

// RootPrefix starts every key. It holds the version of the metadata format.
const RootPrefix = "spanfold/v1/"

// Key prefixes. Workers keep all of statePrefix in memory, so it holds live records only.
const (
	statePrefix = RootPrefix + "state/"
	// ObjectPrefix starts the keys of the catalog, which FormatObjectKey returns.
	ObjectPrefix = RootPrefix + "objects/"
	// RuleSetPrefix is followed by a rule set's number. The value holds its rules.
	RuleSetPrefix = RootPrefix + "rule-sets/"
	// RuleSetPartPrefix is followed by the number and the hash of a large rule set, and the index of one of its parts.
	RuleSetPartPrefix = RootPrefix + "rule-set-parts/"
	// RuleHistoryPrefix is followed by the number of a rule set that has left the Schedule.
	RuleHistoryPrefix = RootPrefix + "rule-history/"
	// RuleVersionPrefix is followed by a rule's name and version. The value holds its definition.
	RuleVersionPrefix = RootPrefix + "rule-versions/"
	// RejectionsKey holds the cluster's Rejections. Partition 0 of store updates it.
	RejectionsKey = RootPrefix + "rejections"
	// OutagesKey holds the Interruptions of all collectors in sealed windows. The cursor of merge partition 0 guards it.
	OutagesKey = RootPrefix + "outages"
	// BucketKey holds the cluster's directory in object storage.
	BucketKey = RootPrefix + "bucket"
)

// Kind is the type of a live record.
type Kind string

// The kinds of live records.
const (
	KindSettings    Kind = "settings"
	KindCoordinator Kind = "coordinator"
	KindSchedule    Kind = "schedule"
	KindNode        Kind = "node"
	KindDrain       Kind = "drain"
	KindStream      Kind = "stream"
	KindCut         Kind = "cut"
	KindOutput      Kind = "output"
	KindRemoval     Kind = "removal"
	KindDiscard     Kind = "discard"
	KindLoss        Kind = "loss"
	KindGap         Kind = "gap"
	KindDecide      Kind = "decide"
	KindStore       Kind = "store"
	KindMerge       Kind = "merge"
	KindCompact     Kind = "compact"
	KindLarge       Kind = "large"
	KindJoin        Kind = "join"
	KindJoinMerge   Kind = "join_merge"

	KindForward      Kind = "forward"
	KindWrite        Kind = "write"
	KindWritePartial Kind = "write_partial"
	// These send the DeferredRules of KindWrite and KindWritePartial.
	KindWriteLarge        Kind = "write_large"
	KindWritePartialLarge Kind = "write_partial_large"
)

// RecordName identifies a live record: its kind, a hyphen and an identifier.
type RecordName string

// The records of which the cluster has one.
const (
	SettingsRecord    = RecordName(KindSettings)
	CoordinatorRecord = RecordName(KindCoordinator)
	ScheduleRecord    = RecordName(KindSchedule)
	// RemovalRecord is rewritten whenever a node is removed or loses the worker role. Only its revision matters.
	RemovalRecord = RecordName(KindRemoval)
	// DiscardRecord exists from an operator's acceptance of a loss until the lost data is discarded.
	DiscardRecord = RecordName(KindDiscard)
)

// FormatName returns the name of the record of this kind with the given identifier.
func (kind Kind) FormatName(identifier any) RecordName {
	return RecordName(fmt.Sprintf("%s-%v", kind, identifier))
}

// Key returns the record's key in the metadata store.
func (name RecordName) Key() string { return statePrefix + string(name) }

// Encode returns the stored form of a record of this package.
func Encode(record any) []byte {
	encoded, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", record, err))
	}
	return encoded
}
