package cli

import (
	"bufio"
	"slices"
	"strings"
	"testing"
)

func TestServerSpanIsChildOfClientWithSameID(t *testing.T) {
	spans, err := decodeTreeSpans([]byte(`{"resourceSpans": [{"scopeSpans": [{"spans": [
		{"name": "root", "spanId": "0000000000000001"},
		{"name": "server", "spanId": "0000000000000002", "parentSpanId": "0000000000000001", "kind": 2},
		{"name": "client", "spanId": "0000000000000002", "parentSpanId": "0000000000000001", "kind": 3},
		{"name": "child", "spanId": "0000000000000003", "parentSpanId": "0000000000000002"}]}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	output := &printer{writer: bufio.NewWriter(&text)}
	printSpanTree(output, spans)
	if err := output.writer.Flush(); err != nil {
		t.Fatal(err)
	}
	actual := strings.Split(strings.TrimSpace(text.String()), "\n")
	nameOffset := strings.Index(actual[0], "NAME")
	for index, line := range actual {
		actual[index] = line[nameOffset:]
	}
	if expected := []string{"NAME", "root", "  client", "    server", "      child"}; !slices.Equal(actual, expected) {
		t.Errorf("the names are %q, expected %q", actual, expected)
	}
}
