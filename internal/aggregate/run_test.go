package aggregate

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/spanfold/spanfold/internal/base/sortedtable"
	"github.com/spanfold/spanfold/internal/rules"
)

func TestListVersionsFindsEveryVersionBetweenLargeOnes(t *testing.T) {
	var expected []rules.Version
	writer := sortedtable.NewWriter(sortedtable.Options{PageBytes: 100})
	for index, rowCount := range []int{1, 30_000, 1, 1, 9, 10, 11, 30_000, 500, 1} {
		expected = append(expected, rules.Version(3*index))
		for row := range rowCount {
			writer.Add(binary.BigEndian.AppendUint32(AppendKeyPrefix(nil, expected[index]), uint32(row)), []byte{0x41, 1})
		}
	}
	run, err := sortedtable.OpenBytes(writer.Finish())
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := ListVersions(run); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("versions are %v with error %v, expected %v", actual, err, expected)
	}
}
