package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/spanfold/spanfold/internal/base/steptime"
)

var (
	stepDelay = defineMetric("spanfold_step_delay_seconds", "Histogram of the time from the commit of a flush's cut until "+
		"the coordinator has ordered the flush, a partition of decide, store or merge has committed it, or reduce has "+
		"evaluated it in a stream. Each worker reports its partitions, and their share of the streams.", "step")
	stepTime = defineMetric("spanfold_step_seconds_total", "Time of this node's tasks of decide, reduce, combine, store and merge. "+
		"The activity is input (idle), fetching, computing, copying objects, disk (the holders' writes) or etcd. "+
		"For combine, fetching is the wait for further members. For reduce, copying includes the wait for its combiner.", "step", "activity")
)

func (output scrape) addStepMetrics(steps map[steptime.Step]steptime.Totals) {
	for step, totals := range steps {
		for activity, duration := range totals.Times {
			output.addSample(stepTime, duration.Seconds(), string(step), string(activity))
		}
		if delays := totals.Delays; delays.Count > 0 {
			output <- prometheus.MustNewConstHistogram(stepDelay.description, delays.Count, delays.SumSeconds, delays.Buckets, string(step))
		}
	}
}
