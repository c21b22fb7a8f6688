package state

import (
	"fmt"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestReleasedRefusalFieldsBecomeInterruptions(t *testing.T) {
	const expected = "[{no_collector [] 700 900 true []} {refused [(unknown)] 600 900 false []}]"
	value := []byte(`{"cluster_time":900,"floor":300,"ingest_is_unavailable":true,"outage_window":600,` +
		`"interrupted_from":700,"interrupted_until":900}`)
	for range 2 { // The second pass reads the current format.
		record, err := Decode[Coordinator](meta.Entry{Value: value})
		if err != nil || record.Floor != 300 || fmt.Sprint(record.Interruptions) != expected {
			t.Fatalf("%s decodes to %+v with error %v, expected floor=300 and %s", value, record, err, expected)
		}
		value = Encode(record)
	}
}
