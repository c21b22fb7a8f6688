package roles

import "github.com/spanfold/spanfold/internal/otlp"

var _ otlp.AvailabilityReporter = (*Node)(nil)

// GetAvailability tells the OTLP receiver whether its clients should move to another collector.
func (node *Node) GetAvailability() otlp.Availability {
	if !node.isRunning.Load() || node.collector == nil {
		return otlp.NodeRefusing
	}
	refusal := node.checkAccepting()
	if node.collector.isDraining() {
		if refusal == nil {
			return otlp.Draining
		}
		return otlp.Drained
	}
	if refusal == nil {
		return otlp.Accepting
	}
	// A node that is cut off keeps its last view, so the cluster's refusal counts only while the node has a stream.
	hasCapacity := node.collector.appender.CheckCapacity(node.limits.MaxBacklogBytes) == nil
	if hasCapacity && refusal.Error() == node.environment.View.Get().Refusal {
		return otlp.ClusterRefusing
	}
	return otlp.NodeRefusing
}

// AdmitRequest implements otlp.AvailabilityReporter. Submit refuses the requests of a node that is not running.
func (node *Node) AdmitRequest(offer otlp.Offer) bool {
	if !node.isRunning.Load() || node.collector == nil {
		return true
	}
	return node.collector.limiter.AdmitRequest(offer, node.environment.Scheduler.Uptime())
}

// RecordOverload implements otlp.AvailabilityReporter.
func (node *Node) RecordOverload() {
	if node.isRunning.Load() && node.collector != nil {
		node.collector.ingester.RecordOverload()
	}
}

// RecordConnectionLimit implements otlp.AvailabilityReporter.
func (node *Node) RecordConnectionLimit(maxConnectionCount int) {
	if node.isRunning.Load() && node.collector != nil {
		node.collector.limiter.RecordConnectionLimit(maxConnectionCount, node.environment.Scheduler.Uptime())
	}
}
