package member

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// loggedTransaction is a log entry that writes comparisonKey.
type loggedTransaction struct{ index, id uint64 }

// parseTransactionID returns the ID in a value of comparisonKey, or 0 if value is too short.
func parseTransactionID(value []byte) uint64 {
	if len(value) < comparisonHeaderBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(value[1:])
}

// addRequest records the transaction or the alarm change in entry, if it has one.
func (summary *logSummary) addRequest(entry *raftpb.Entry) {
	var request etcdserverpb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
		return
	}
	if request.GetAlarm().GetAction() != etcdserverpb.AlarmRequest_GET {
		summary.hasAlarmChange = true
	}
	for _, operation := range request.GetTxn().GetFailure() {
		if put := operation.GetRequestPut(); string(put.GetKey()) == comparisonKey {
			logged := loggedTransaction{index: entry.GetIndex(), id: parseTransactionID(put.GetValue())}
			summary.transactions = append(summary.transactions, logged)
		}
	}
}

// verifyAppliedIndex fails if a replay after header.appliedIndex, which has no checksum, would repeat or skip a
// transaction. storedID is that of the last transaction in the database.
func (summary *logSummary) verifyAppliedIndex(header databaseHeader, storedID uint64) error {
	var lastApplied loggedTransaction
	for _, logged := range summary.transactions {
		switch {
		case logged.index <= summary.start.Index: // A snapshot from the leader may have replaced the entry.
		case logged.index <= header.appliedIndex:
			lastApplied = logged
		case logged.id == storedID:
			return fmt.Errorf("%w: the database has applied_index=%d, but holds the transaction of entry %d",
				errDamaged, header.appliedIndex, logged.index)
		}
	}
	// During an alarm etcd applies a transaction without effect. A damaged log may lack the last applied one.
	isConclusive := !header.hasAlarm && !summary.hasAlarmChange && summary.damage == nil &&
		header.appliedIndex <= summary.end.Index
	if isConclusive && lastApplied.index > 0 && lastApplied.id != storedID {
		return fmt.Errorf("%w: the database has applied_index=%d, but lacks the transaction of entry %d",
			errDamaged, header.appliedIndex, lastApplied.index)
	}
	return nil
}
