package receiver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/spanfold/spanfold/internal/otlp"
	"github.com/spanfold/spanfold/internal/otlp/exporter"
	"github.com/spanfold/spanfold/internal/server/receiver"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

func TestQuotaRefusalIsRetryableWithADelay(t *testing.T) {
	server := otlptest.StartServer(t, receiver.Options{}, func([]byte) (otlp.Outcome, error) {
		return otlp.Outcome{}, fmt.Errorf("%w: team checkout", otlp.ErrQuotaExceeded)
	})
	expectedStatuses := map[string]string{"grpc": "ResourceExhausted", "http": "429"}
	for name, client := range dialTransports(t, server) {
		_, err := client.Export(t.Context(), otlptest.EncodeTraces(t, otlptest.BuildTraces(1)), exporter.Options{})
		if !exporter.IsRetryable(err) || exporter.GetRetryDelay(err) != 2*time.Second ||
			!strings.Contains(err.Error(), expectedStatuses[name]) || !strings.Contains(err.Error(), "team checkout") {
			t.Errorf("%s: the error is %v, expected a retryable %s with the team and a delay of 2 s", name, err, expectedStatuses[name])
		}
	}
}
