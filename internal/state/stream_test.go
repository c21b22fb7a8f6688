package state

import (
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestReleasedStreamFlagsBecomeStates(t *testing.T) {
	for encoded, expected := range map[string]StreamState{
		`{"id":7}`:                                            StreamOpen,
		`{"id":7,"finalized":true}`:                           StreamFinalized,
		`{"id":7,"closed":true}`:                              StreamClosed,
		`{"id":7,"finalized":true,"closed":true}`:             StreamClosed,
		string(Encode(Stream{ID: 7, State: StreamFinalized})): StreamFinalized,
	} {
		actual, err := Decode[Stream](meta.Entry{Value: []byte(encoded), Revision: 3})
		if err != nil || actual.State != expected || actual.ID != 7 || actual.Revision != 3 {
			t.Errorf("%s decodes to %+v with error %v, expected state=%q id=7 revision=3", encoded, actual, err, expected)
		}
	}
}
