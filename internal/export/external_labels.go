package export

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/spanfold/spanfold/internal/state"
)

// clusterLabelName is the label whose value is the cluster's metadata ID.
const clusterLabelName = "spanfold_cluster"

// clusterLabels distinguish the series of clusters that share a receiver.
type clusterLabels struct {
	// external is added to every series.
	external []labels.Label
	// metadataID is empty until the labels are loaded.
	metadataID string
}

// newEncoder reads the cluster's labels at its first call.
func (source *windowSource) newEncoder(windowEnd int64, visit itemVisitor) (*seriesEncoder, error) {
	if source.labels.metadataID == "" {
		environment := source.environment
		hasDefaults, err := state.HasExportDefaults(environment.Meta)
		if err != nil {
			return nil, err
		}
		id, err := state.GetOrCreateID(environment.Meta, state.MetadataIDKey, environment.Scheduler.GenerateRandom())
		if err != nil {
			return nil, err
		}
		if source.labels.metadataID = id; hasDefaults && len(source.labels.external) == 0 {
			source.labels.external = []labels.Label{{Name: clusterLabelName, Value: id}}
		}
	}
	return &seriesEncoder{windowEnd: windowEnd, timestamp: windowEnd * 1000, visit: visit, labels: source.labels, builder: labels.NewBuilder(labels.EmptyLabels())}, nil
}

// addExternalLabels prefixes a series' own label of the same name with "exported_", as a Prometheus scrape does.
// Omitting either label could give two series the same labels.
func (encoder *seriesEncoder) addExternalLabels(labelSet labels.Labels) labels.Labels {
	if len(encoder.labels.external) == 0 {
		return labelSet
	}
	builder := encoder.builder
	builder.Reset(labelSet)
	for _, label := range encoder.labels.external {
		if label.Value == "" {
			continue
		}
		if ownValue := builder.Get(label.Name); ownValue != "" {
			name := label.Name
			for builder.Get(name) != "" {
				name = "exported_" + name
			}
			builder.Set(name, ownValue)
		}
		builder.Set(label.Name, label.Value)
	}
	return builder.Labels()
}

// buildGaugeLabels adds clusterLabelName unless that is an external label. Without it, clusters that share a receiver
// could write one series, and the slower one's samples would be rejected as out of order.
func (cluster clusterLabels) buildGaugeLabels(name string, extraLabels []labels.Label) labels.Labels {
	builder := labels.NewBuilder(labels.New(extraLabels...)).Set(model.MetricNameLabel, name)
	if !slices.ContainsFunc(cluster.external, func(label labels.Label) bool { return label.Name == clusterLabelName && label.Value != "" }) {
		builder.Set(clusterLabelName, cluster.metadataID)
	}
	return builder.Labels()
}
