package backup

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/state"
	"github.com/spanfold/spanfold/internal/testkit/otlptest"
)

// A new field of state.Contents fails this test until it is listed. Before listing it, check whether its value
// belongs to one cluster (see convertObject), and whether removeUnsealedRows invalidates it.
func TestRestoreHandlesEveryCatalogField(t *testing.T) {
	isKeptByField := map[string]bool{
		"MinTime": true, "MaxTime": true, "Sections": true, "FirstWindow": true, "LastWindow": true, "PeakTime": true,
		"HasOnlyKeptTraces": true, "HasOnlySingleSpans": true, "SealTime": true, "MaxSealDelaySeconds": true,
		"SpanCount": true, "Fingerprints": true, "HasSecondFingerprints": true, "Shard": true, "RuleVersion": true,
		"RowDigest": true, "PrecedingCut": false, "ForwardSequence": false, "Log": false, "IndexedSince": false,
		"SplitCount": false, "Rows": false,
	}
	var saved state.Contents
	fillValue(reflect.ValueOf(&saved).Elem())
	manifest, err := DecodeManifest(encodeManifest(&Manifest{Settings: testSettings, Entries: []Entry{{Contents: saved}}}))
	otlptest.CheckNoError(t, err)
	restored := manifest.Entries[0].Contents
	_, err = convertObject(state.CollectionBlocks, &restored, nil, &restoreRecord{})
	otlptest.CheckNoError(t, err)
	for index, field := range reflect.VisibleFields(reflect.TypeOf(saved)) {
		actual, expected := reflect.ValueOf(restored).Field(index), reflect.ValueOf(saved).Field(index)
		isKept, isListed := isKeptByField[field.Name]
		if !isKept {
			expected = reflect.Zero(field.Type)
		}
		if !isListed {
			t.Errorf("the field %s is new, expected one of %v", field.Name, slices.Sorted(maps.Keys(isKeptByField)))
		} else if !reflect.DeepEqual(actual.Interface(), expected.Interface()) {
			t.Errorf("the restored %s is %v, expected %v", field.Name, actual, expected)
		}
	}
}

// fillValue makes every part of value nonzero.
func fillValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index))
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(1).Convert(value.Type()))
	}
}
