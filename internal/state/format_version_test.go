package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestMetadataHasFormatVersion(t *testing.T) {
	if encoded := string(Encode(Coordinator{})); !strings.Contains(encoded, `"format_version":3`) {
		t.Errorf("the coordinator's record is %s, expected format_version 3", encoded)
	}
	for encoded, expected := range map[string]string{
		`{}`:                   "<nil>",
		`{"format_version":2}`: "<nil>",
		`{"format_version":4}`: "metadata format version is 4, expected 1 to 3",
	} {
		if _, err := Decode[Coordinator](meta.Entry{Value: []byte(encoded)}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("decode %s: the error is %v, expected %s", encoded, err, expected)
		}
	}
}
