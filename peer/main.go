// Command peer-collector is the OpenTelemetry Collector distribution that
// spanfold-bench-peer measures: published components and a counting exporter.
package main

import (
	"fmt"
	"os"

	"github.com/open-telemetry/opentelemetry-collector-contrib/connector/signaltometricsconnector"
	"github.com/open-telemetry/opentelemetry-collector-contrib/connector/spanmetricsconnector"
	"github.com/open-telemetry/opentelemetry-collector-contrib/processor/filterprocessor"
	"github.com/open-telemetry/opentelemetry-collector-contrib/processor/tailsamplingprocessor"
	"github.com/open-telemetry/opentelemetry-collector-contrib/processor/transformprocessor"
	"go.opentelemetry.io/collector/component"
	"go.opentelemetry.io/collector/confmap"
	"go.opentelemetry.io/collector/confmap/provider/fileprovider"
	"go.opentelemetry.io/collector/connector/forwardconnector"
	"go.opentelemetry.io/collector/otelcol"
	"go.opentelemetry.io/collector/processor/batchprocessor"
	"go.opentelemetry.io/collector/receiver/otlpreceiver"
	"go.opentelemetry.io/collector/service/telemetry/otelconftelemetry"
)

func main() {
	command := otelcol.NewCommand(otelcol.CollectorSettings{
		BuildInfo: component.BuildInfo{Command: "peer-collector", Version: "0.165.0"},
		Factories: createFactories,
		ConfigProviderSettings: otelcol.ConfigProviderSettings{ResolverSettings: confmap.ResolverSettings{
			ProviderFactories: []confmap.ProviderFactory{fileprovider.NewFactory()},
			DefaultScheme:     "file",
		}},
	})
	if err := command.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "peer-collector:", err)
		os.Exit(1)
	}
}

func createFactories() (otelcol.Factories, error) {
	return otelcol.Factories{
		Receivers:  indexByType(otlpreceiver.NewFactory()),
		Processors: indexByType(batchprocessor.NewFactory(), filterprocessor.NewFactory(), tailsamplingprocessor.NewFactory(), transformprocessor.NewFactory()),
		Connectors: indexByType(forwardconnector.NewFactory(), signaltometricsconnector.NewFactory(), spanmetricsconnector.NewFactory()),
		Exporters:  indexByType(newCountingFactory()),
		Telemetry:  otelconftelemetry.NewFactory(),
	}, nil
}

func indexByType[Factory component.Factory](factories ...Factory) map[component.Type]Factory {
	index := map[component.Type]Factory{}
	for _, factory := range factories {
		index[factory.Type()] = factory
	}
	return index
}
