package state

// FindStepWorker returns the ID of the worker that runs step for a partition, or "" if that is not assigned.
func (coordinator *Coordinator) FindStepWorker(step Kind, partition int) string {
	if len(coordinator.Delegates) > 0 {
		if id := coordinator.Delegates[step.FormatName(partition)]; id != "" {
			return id
		}
	}
	if partition < len(coordinator.Assignments) {
		return coordinator.Assignments[partition]
	}
	return ""
}
