package sortedtable

import (
	"bytes"
	"testing"
)

func TestReadsAreCoalesced(t *testing.T) {
	const pageCount, pageBytes = 250, 32 << 10
	writer := NewWriter(Options{PageBytes: 1})
	for index := range byte(pageCount) {
		writer.Add([]byte{index}, make([]byte, pageBytes))
	}
	source := &countingSource{data: writer.Finish()}
	reader, err := Open(source, int64(len(source.data)))
	if err != nil {
		t.Fatal(err)
	}
	var keys []byte
	source.readCount = 0
	err = reader.VisitPages([]int{1, 3, 100}, func(key, _ []byte) error {
		keys = append(keys, key...)
		return nil
	})
	if err != nil || !bytes.Equal(keys, []byte{1, 3, 100}) || source.readCount != 2 {
		t.Errorf("visited %v in %d reads with error %v, expected 1, 3 and 100 in 2 reads", keys, source.readCount, err)
	}
	keys, source.readCount = nil, 0
	for rows := reader.WithLargeReads().Scan(nil, nil); rows.Next(); {
		keys = append(keys, rows.Key()...)
	}
	if len(keys) != pageCount || source.readCount != 5 {
		t.Errorf("scanned %d rows in %d reads, expected %d in 5", len(keys), source.readCount, pageCount)
	}
}

func TestLargeRowIsIsolated(t *testing.T) {
	writer := NewWriter(Options{PageBytes: 100, IsolatesLargeRows: true})
	for _, row := range []struct {
		key        string
		valueBytes int
	}{{"aa", 1}, {"ab", 1}, {"ac", 1000}, {"ad", 1}} {
		writer.Add([]byte(row.key), make([]byte, row.valueBytes))
	}
	table, err := OpenBytes(writer.Finish())
	if err != nil {
		t.Fatal(err)
	}
	var keys string
	for rows := table.Scan(nil, nil); rows.Next(); {
		keys += string(rows.Key())
	}
	if size := table.MeasureScan(KeyRange{Start: []byte("aa"), End: []byte("ab")}); keys != "aaabacad" || size.TotalPageBytes >= 100 {
		t.Errorf("keys=%q, and a scan of the first row has %d bytes, expected all keys and a small page", keys, size.TotalPageBytes)
	}
}
