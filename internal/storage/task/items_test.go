package task

import "testing"

func TestScanItemsReadsKnownVersions(t *testing.T) {
	for version, isKnown := range map[byte]bool{0: false, 1: true, 2: true, 3: false} {
		var actual string
		err := ScanItems([]byte{version, 0, 1, 'a'}, func(_ int64, item Item) error {
			actual = string(item.Data)
			return nil
		})
		if (err == nil) != isKnown || (actual == "a") != isKnown {
			t.Errorf("version %d: the item is %q and the error %v, expected success to be %t", version, actual, err, isKnown)
		}
	}
}
