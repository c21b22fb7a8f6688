package export

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/spanfold/spanfold/internal/meta"
	"github.com/spanfold/spanfold/internal/promview"
	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestExternalLabels(t *testing.T) {
	const series, gauge = `{__name__="requests", region="own"`, `{__name__="gauge", spanfold_cluster="id"}`
	for name, test := range map[string]struct {
		isNewCluster bool
		external     labels.Label
		expected     []string
	}{
		"upgraded cluster": {false, labels.Label{}, []string{series + `}`, gauge}},
		"new cluster":      {true, labels.Label{}, []string{series + `, spanfold_cluster="id"}`, gauge}},
		"empty value":      {true, labels.Label{Name: clusterLabelName}, []string{series + `}`, gauge}},
		"cluster name": {true, labels.Label{Name: clusterLabelName, Value: "a"}, []string{
			series + `, spanfold_cluster="a"}`, `{__name__="gauge", spanfold_cluster="a"}`,
		}},
		"name of a group label": {true, labels.Label{Name: "region", Value: "eu"}, []string{
			`{__name__="requests", exported_region="own", region="eu"}`, `{__name__="gauge", region="eu", spanfold_cluster="id"}`,
		}},
	} {
		environment, writes := newEnvironment(), []meta.Write{{Key: state.MetadataIDKey, Value: state.Encode("id")}}
		if test.isNewCluster {
			writes = append(writes, meta.Write{Key: state.ExportDefaultsKey, Value: []byte("{}")})
		}
		_, err := environment.Meta.Commit(nil, writes)
		otlptest.CheckNoError(t, err)
		source := &windowSource{Partition: newPartition(environment, nil, state.KindWrite, 0, nil)}
		if test.external.Name != "" {
			source.labels.external = []labels.Label{test.external}
		}
		var request prompb.WriteRequest
		encoder, err := source.newEncoder(60, func(_ itemKey, encoded []byte, _ int) error { return request.Unmarshal(encoded) })
		otlptest.CheckNoError(t, err)
		otlptest.CheckNoError(t, encoder.encodeSample(labels.FromStrings("__name__", "requests", "region", "own"), promview.Value{}, nil))
		otlptest.CheckNoError(t, encoder.encodeClusterGauge("gauge", 1))
		var actual []string
		for _, series := range request.Timeseries {
			actual = append(actual, series.ToLabels(&labels.ScratchBuilder{}, nil).String())
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: series are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestDifferentExternalLabelsAreReported(t *testing.T) {
	snapshot := &state.Snapshot{Cursors: state.NewCursors(2)}
	snapshot.Cursors.Exports[state.KindWrite][1].Export.ExternalLabels = `{region="eu"}`
	if actual := ListCursorProblems(snapshot, &state.Node{}, 1); len(actual) != 1 || !strings.Contains(actual[0], "--external-label") {
		t.Errorf("problems are %q, expected one about --external-label", actual)
	}
}
