package otlp

import (
	"bytes"
	"errors"
	"strings"
	"testing"
)

func TestEventsWithoutTimeAreLimitedPerRequest(t *testing.T) {
	const eventsPerSpan = 50_000
	name, timestamp := appendBytesField(nil, 2, []byte("exception")), []byte{1<<3 | 1, 1, 0, 0, 0, 0, 0, 0, 0}
	for _, testCase := range []struct {
		event     []byte
		spanCount int
		isValid   bool
	}{{nil, 20, true}, {nil, 21, false}, {name, 21, false}, {timestamp, 21, true}} {
		span := appendBytesField(appendBytesField(nil, 1, []byte("0123456789abcdef")), 2, []byte("01234567"))
		span = append(span, bytes.Repeat(appendBytesField(nil, 11, testCase.event), eventsPerSpan)...)
		resourceSpans := appendBytesField(nil, 1, appendBytesField(nil, 2, appendBytesField(nil, 2, span)))
		request := bytes.Repeat(resourceSpans, testCase.spanCount)
		ignoreSpan := func(*Span) error { return nil }
		err := new(Scanner).Validate(request, ignoreSpan)
		namesLimit := errors.Is(err, ErrMalformed) && strings.Contains(err.Error(), "1000000 events")
		if (err == nil) != testCase.isValid || namesLimit == testCase.isValid {
			t.Errorf("%+v: the error is %v", testCase, err)
		}
		if err := new(Scanner).Scan(request, ignoreSpan); err != nil {
			t.Errorf("%+v: Scan returned %v, expected stored spans to stay readable", testCase, err)
		}
	}
}
