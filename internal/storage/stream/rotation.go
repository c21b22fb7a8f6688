package stream

import "slices"

// rotationBytes is by how much the backlog of the active stream may exceed a standby's. A collector at 1M spans/s holds
// more than maxStreamBacklogBytes, so it must spread that over its streams. They are already registered, so a rotation
// needs no metadata and closes nothing. A collector below about 150,000 spans/s does not rotate while reduce is current.
const rotationBytes = 512 << 20

func (writer *writer) getBacklogBytes() int64 {
	status := writer.local.getStatus()
	return status.durableEnd - status.reducedPosition
}

// rotateStreams follows a commit of active. It activates the standby with the smallest backlog, if that is smaller by
// over maxExcessBytes. It skips a standby whose peer is slow, or shares more failure domains with this node.
func (appender *Appender) rotateStreams(active *writer, maxExcessBytes int64) {
	lowestBytes := active.getBacklogBytes() - maxExcessBytes
	if lowestBytes <= 0 {
		return
	}
	appender.mutex.Lock()
	defer appender.mutex.Unlock()
	writers, selectedIndex := appender.writers, 0
	if len(writers) == 0 || writers[0] != active {
		return
	}
	for index, standby := range writers {
		standby.mutex.Lock()
		isUsable := !standby.isHedged && standby.peer.SharedDomainCount <= active.peer.SharedDomainCount
		standby.mutex.Unlock()
		if backlogBytes := standby.getBacklogBytes(); isUsable && backlogBytes < lowestBytes {
			selectedIndex, lowestBytes = index, backlogBytes
		}
	}
	appender.writers = slices.Concat(writers[selectedIndex:], writers[:selectedIndex])
}
