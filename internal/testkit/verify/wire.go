package verify

import "google.golang.org/protobuf/encoding/protowire"

// findLatestEndSecond returns the latest admissible end time of a request's spans, or 0. It avoids a
// full decode because it runs on the goroutines that generate load.
func findLatestEndSecond(request []byte, admissible timeRange) int64 {
	// The path is resource_spans, scope_spans, spans, end_time_unix_nano.
	return findLatestSecondAtPath(request, []protowire.Number{1, 2, 2, 8}, admissible)
}

func findLatestSecondAtPath(message []byte, path []protowire.Number, admissible timeRange) (latest int64) {
	for len(message) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(message)
		if fieldLength < 0 {
			break
		}
		_, _, tagLength := protowire.ConsumeTag(message)
		switch {
		case number != path[0]:
		case len(path) > 1 && wireType == protowire.BytesType:
			body, _ := protowire.ConsumeBytes(message[tagLength:])
			latest = max(latest, findLatestSecondAtPath(body, path[1:], admissible))
		case len(path) == 1 && wireType == protowire.Fixed64Type:
			nanoseconds, _ := protowire.ConsumeFixed64(message[tagLength:])
			if second := int64(nanoseconds / 1e9); admissible.contains(second) {
				latest = max(latest, second)
			}
		}
		message = message[fieldLength:]
	}
	return latest
}
