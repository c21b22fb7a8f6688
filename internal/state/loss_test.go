package state

import (
	"reflect"
	"testing"

	"github.com/spanfold/spanfold/internal/meta"
)

func TestDecodeLossReadsEveryReleasedFormat(t *testing.T) {
	for encoded, cause := range map[string]LossCause{
		`{"stream":0,"start":60,"end":120}`:         LossDuringRestore,
		`{"stream":-1,"start":60,"end":120}`:        LossOfObjects,
		`{"stream":83886081,"start":60,"end":120}`:  LossOfStream,
		`{"cause":"metadata","start":60,"end":120}`: LossOfMetadata,
	} {
		actual, err := Decode[Loss](meta.Entry{Key: "key", Value: []byte(encoded)})
		if expected := (Loss{Key: "key", Cause: cause, Start: 60, End: 120}); err != nil || !reflect.DeepEqual(*actual, expected) {
			t.Errorf("%s is decoded as %+v with error %v, expected %+v", encoded, actual, err, expected)
		}
	}
}
