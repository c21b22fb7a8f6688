package digest

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/spanfold/spanfold/internal/base/codec"
	"github.com/spanfold/spanfold/internal/rules/tracepolicy"
)

// Policy is an encoded tracepolicy.Effect: a byte of flags, optionally the 8 bytes of a ratio, and Bounds. It is empty
// for the zero Effect, so that a span costs nothing without sample rules and trace bounds.
type Policy string

// Bounds is a sequence of encoded tracepolicy.Bound values.
type Bounds string

const (
	policyHasRatio, policyNeedsTimes = 1, 2
	ratioBytes, boundBytes           = 8, 16

	// A record's flags section begins with policiesMarker if any span has a Policy. No span has such flags.
	policiesMarker = 0x80
	// recordNewPolicy, in the flags of a span in a record, says that its Policy differs from the previous span's.
	recordNewPolicy = 0x40
)

var errMalformedPolicy = errors.New("a span's policy is malformed")

// AppendPolicy appends the Policy of effect.
func AppendPolicy(buffer []byte, effect *tracepolicy.Effect) []byte {
	if !effect.HasRatio && !effect.NeedsTimes && len(effect.Bounds) == 0 {
		return buffer
	}
	flagsIndex := len(buffer)
	if buffer = append(buffer, 0); effect.NeedsTimes {
		buffer[flagsIndex] |= policyNeedsTimes
	}
	if effect.HasRatio {
		buffer[flagsIndex] |= policyHasRatio
		buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(effect.Ratio))
	}
	return AppendBounds(buffer, effect.Bounds)
}

// AppendBounds appends the Bounds of a list.
func AppendBounds(buffer []byte, bounds []tracepolicy.Bound) []byte {
	for _, bound := range bounds {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(bound.MinDuration))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(bound.MinSpanCount)|uint64(bound.RuleTag)<<32)
	}
	return buffer
}

// Len returns the number of whole elements.
func (bounds Bounds) Len() int { return len(bounds) / boundBytes }

// At returns the element at index.
func (bounds Bounds) At(index int) tracepolicy.Bound {
	encoded := []byte(bounds[index*boundBytes:][:boundBytes])
	return tracepolicy.Bound{
		MinDuration:  time.Duration(binary.LittleEndian.Uint64(encoded)),
		MinSpanCount: binary.LittleEndian.Uint32(encoded[8:]), RuleTag: binary.LittleEndian.Uint32(encoded[12:]),
	}
}

// NeedsTimes reports whether the span's digest has its start and end.
func (policy Policy) NeedsTimes() bool { return policy != "" && policy[0]&policyNeedsTimes != 0 }

// GetRatio returns the highest ratio of the sample rules that the span matches.
func (policy Policy) GetRatio() (ratio float64, exists bool) {
	if len(policy) <= ratioBytes || policy[0]&policyHasRatio == 0 {
		return 0, false
	}
	return math.Float64frombits(binary.LittleEndian.Uint64([]byte(policy[1 : 1+ratioBytes]))), true
}

// GetBounds returns the bounds at which the span keeps its trace.
func (policy Policy) GetBounds() Bounds {
	if _, hasRatio := policy.GetRatio(); hasRatio {
		return Bounds(policy[1+ratioBytes:])
	}
	return Bounds(policy[min(len(policy), 1):])
}

// AddPolicy returns the Admission.PolicyNumber for the result of AppendPolicy.
func (spans *Spans) AddPolicy(encoded []byte) uint32 {
	if len(encoded) == 0 {
		return 0
	}
	if number := spans.latestNumber; number > 0 && spans.policies[number-1] == Policy(encoded) {
		return number
	}
	number, exists := spans.policyNumbers[Policy(encoded)]
	if !exists {
		if spans.policyNumbers == nil {
			spans.policyNumbers = map[Policy]uint32{}
		}
		policy := Policy(encoded)
		spans.policies = append(spans.policies, policy)
		number = uint32(len(spans.policies))
		spans.policyNumbers[policy] = number
	}
	spans.latestNumber = number
	return number
}

// policyTable holds the distinct policies of a batch.
type policyTable struct {
	policies      []Policy
	policyNumbers map[Policy]uint32
	latestNumber  uint32
}

func (table *policyTable) resetPolicies() {
	table.policies, table.latestNumber = table.policies[:0], 0
	clear(table.policyNumbers)
}

// appendFlags appends the contents of a record's flags section.
func (spans *Spans) appendFlags(buffer []byte, indexes []uint32) []byte {
	var changes []byte
	var number uint32
	start := len(buffer)
	for _, index := range indexes {
		admission := &spans.Admissions[index]
		if buffer = append(buffer, byte(admission.Flags)); admission.PolicyNumber == number {
			continue
		}
		var policy Policy
		if number = admission.PolicyNumber; number > 0 {
			policy = spans.policies[number-1]
		}
		buffer[len(buffer)-1] |= recordNewPolicy
		changes = codec.AppendBytes(changes, []byte(policy))
	}
	if changes == nil {
		return buffer
	}
	return slices.Insert(buffer, start, codec.AppendBytes([]byte{policiesMarker}, changes)...)
}

// splitFlags is the inverse of appendFlags. policyChanges holds a Policy for each span with recordNewPolicy.
func splitFlags(section []byte) (flags, policyChanges []byte, _ error) {
	if len(section) == 0 || section[0] != policiesMarker {
		return section, nil, nil
	}
	decoder := codec.NewDecoder(section[1:])
	if policyChanges, flags = decoder.ReadBytes(), decoder.ReadRemaining(); decoder.Err() != nil {
		return nil, nil, errMalformedPolicy
	}
	return flags, policyChanges, nil
}
