package collectorimport

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/rules/yamlfile"
)

// pipeline holds the component IDs of a traces pipeline.
type pipeline struct{ receivers, processors, exporters []string }

// topology is the flow of spans through a configuration.
type topology struct {
	// isFragment is set if the configuration has no pipelines of any signal, so that the order is unknown.
	isFragment             bool
	pipelines              []pipeline
	processors, connectors yamlfile.Mapping
}

// upstream describes how the input of a component differs from all spans that the Collector receives.
type upstream struct {
	isUsed  bool
	effects map[string]effect // By the ID of a preceding processor or connector.
	// otherReceivers lists the receivers whose spans do not reach the component.
	otherReceivers []string
}

func (c *converter) readTopology(root yamlfile.Mapping) topology {
	pipelines := c.ReadOptionalMapping(c.ReadOptionalMapping(root["service"], "service")["pipelines"], "pipelines")
	flow := topology{
		isFragment: len(pipelines) == 0,
		processors: c.ReadOptionalMapping(root["processors"], "processors"),
		connectors: c.ReadOptionalMapping(root["connectors"], "connectors"),
	}
	for _, name := range pipelines.ListKeys() {
		if slices.Contains([]string{"metrics", "logs", "profiles"}, extractComponentType(name)) {
			continue
		}
		// A misspelled key would hide a processor, and the Collector refuses it too.
		settings := c.ReadOptionalMapping(pipelines[name], "a pipeline", "receivers", "processors", "exporters")
		listIDs := func(key string) (ids []string) {
			for _, node := range c.ReadOptionalList(settings, key) {
				ids = append(ids, node.Value)
			}
			return ids
		}
		flow.pipelines = append(flow.pipelines,
			pipeline{listIDs("receivers"), listIDs("processors"), listIDs("exporters")})
	}
	return flow
}

// findUpstream follows every path to the component id backwards, through connectors, to the receivers.
func (flow topology) findUpstream(id string) upstream {
	if flow.isFragment {
		return flow.assumeUpstream()
	}
	input := upstream{effects: map[string]effect{}}
	isReached := map[string]bool{id: true}
	for pending := []string{id}; len(pending) > 0; pending = pending[1:] {
		for _, candidate := range flow.pipelines {
			preceding := candidate.processors
			if index := slices.Index(preceding, pending[0]); index >= 0 {
				preceding = preceding[:index]
			} else if !slices.Contains(candidate.exporters, pending[0]) {
				continue
			}
			input.isUsed = true
			for _, processor := range preceding {
				input.effects[processor] = findProcessorEffect(processor, flow.processors[processor])
			}
			for _, receiver := range candidate.receivers {
				if flow.isConnector(receiver) && !isReached[receiver] {
					input.effects[receiver] = effect{selectsSpans: extractComponentType(receiver) != "forward"}
					pending = append(pending, receiver)
				}
				isReached[receiver] = true
			}
		}
	}
	for _, other := range flow.pipelines {
		for _, receiver := range other.receivers {
			if !isReached[receiver] && !flow.isConnector(receiver) && !slices.Contains(input.otherReceivers, receiver) {
				input.otherReceivers = append(input.otherReceivers, receiver)
			}
		}
	}
	return input
}

// isConnector also recognizes a routing or forward connector that another file of the configuration defines.
func (flow topology) isConnector(id string) bool {
	return flow.connectors[id] != nil || slices.Contains([]string{"forward", "routing"}, extractComponentType(id))
}

// assumeUpstream puts every processor but tail_sampling, which normally comes last, before a component.
func (flow topology) assumeUpstream() upstream {
	input := upstream{isUsed: true, effects: map[string]effect{}}
	for id, node := range flow.processors {
		if extractComponentType(id) != "tail_sampling" {
			input.effects[id] = findProcessorEffect(id, node)
		}
	}
	return input
}

// listConflicts returns the reasons why query over all spans can differ from query over this input.
func (input upstream) listConflicts(query *traceql.Query, ignoredIDs []string) (conflicts []string) {
	for _, id := range slices.Sorted(maps.Keys(input.effects)) {
		if change := input.effects[id].describeChange(query); change != "" && !slices.Contains(ignoredIDs, id) {
			conflicts = append(conflicts, fmt.Sprintf("%q precedes it and %s", id, change))
		}
	}
	for _, id := range input.otherReceivers {
		if !slices.Contains(ignoredIDs, id) {
			conflicts = append(conflicts, fmt.Sprintf("they also match the spans of receiver %q", id))
		}
	}
	return conflicts
}
