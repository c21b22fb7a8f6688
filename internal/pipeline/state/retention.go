package state

import (
	"fmt"
	"time"
)

const minRetention = time.Minute

// Retention says how long data is kept. Unlike Settings, it may change during a cluster's life.
type Retention struct {
	TraceRetention  time.Duration `default:"336h" help:"How long stored spans are kept. The longest value of any worker applies." json:"traces"`
	ResultRetention time.Duration `default:"9600h" help:"How long sealed results are kept. The longest value of any worker applies." json:"results"`
}

// Validate reports a retention that is too short.
func (retention Retention) Validate() error {
	if min(retention.TraceRetention, retention.ResultRetention) < minRetention {
		return fmt.Errorf("--trace-retention=%s --result-retention=%s: expected at least %s", retention.TraceRetention, retention.ResultRetention, minRetention)
	}
	return nil
}

// FindRetention returns the longest retention of any worker, so one wrongly configured worker deletes nothing.
func (snapshot *Snapshot) FindRetention() Retention {
	longest := Retention{TraceRetention: minRetention, ResultRetention: minRetention}
	for _, node := range snapshot.Nodes {
		longest.TraceRetention = max(longest.TraceRetention, node.Retention.TraceRetention)
		longest.ResultRetention = max(longest.ResultRetention, node.Retention.ResultRetention)
	}
	return longest
}
