package decide

// No log object expires while a stream is silent, and each flush adds one. From maxClosedLogCount objects on, the
// newest therefore stays open: memory keeps its contents, and the next commit replaces it with an object that has both
// those and the new changes. A replay of that object equals one of both. The number of objects then grows only by one
// per maxOpenLogBytes, and the coordinator's refusals bound the bytes.
//
// A load closes the object.

const (
	// maxClosedLogCount exceeds the number of log objects with the default settings and no fault, which is about 150.
	maxClosedLogCount = 256
	// maxOpenLogBytes is about the most that a commit writes again.
	maxOpenLogBytes = 4 << 20
)

// listClosedLogs returns the log objects that may expire.
func (memory *memory) listClosedLogs() []logObject {
	if memory.hasOpenLog {
		return memory.logs[:len(memory.logs)-1]
	}
	return memory.logs
}

// recordLog applies the log object of a commit, if it has one, and decides whether the newest object stays open.
func (memory *memory) recordLog(committed *pendingCommit) {
	if committed.logName != "" {
		memory.logs, memory.hasOpenLog = memory.listClosedLogs(), true
		memory.addLog(committed.logName, committed.lastWindow, memory.changedTraces)
	}
	// An expiry may free elements of memory.traces to which changedTraces refers.
	memory.hasOpenLog = memory.hasOpenLog && committed.expiry.logCount == 0 &&
		len(memory.logs) > maxClosedLogCount && memory.estimateLogBytes() < maxOpenLogBytes
}
