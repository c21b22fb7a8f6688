package rules

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/api"
	"github.com/spanfold/spanfold/internal/teams"
)

const (
	// legacySetFormatVersion is that of release 0.1.0, whose rules are all legacy. That release rejects any other
	// version, so it never evaluates a newer rule under its own semantics.
	legacySetFormatVersion = 1
	setFormatVersion       = 6         // 5 is deltaFormatVersion.
	setWindowBytes         = 256 << 10 // Bounds the memory of the zstd encoder.
	// maxDecodedSetBytes bounds the memory of a decoded set, in which equal strings are shared. It protects against
	// a forged backup, and is far above maxSetTextBytes, which releases up to 0.3.0 did not enforce.
	maxDecodedSetBytes = 1 << 30
	// The estimated memory of a decoded rule and label, without their strings.
	decodedRuleBytes, decodedLabelBytes = 400, 50
)

// storedRule is a Rule without the derived fields Version and Query.
type storedRule struct {
	Name              string            `json:"name"`
	Group             string            `json:"group"`
	Team              string            `json:"team"`
	Expression        string            `json:"expr"`
	Keep              bool              `json:"keep,omitempty"`
	SampleRatio       *float64          `json:"sample_ratio,omitempty"`
	Labels            map[string]string `json:"labels,omitempty"`
	IntervalSeconds   int64             `json:"interval_seconds"`
	JoinWindows       int64             `json:"join_windows,omitempty"`
	MaxGroups         int               `json:"max_groups"`
	MaxBytes          int64             `json:"max_bytes"`
	SkipsExport       bool              `json:"skips_export,omitempty"`
	Suspension        string            `json:"suspension,omitempty"`
	IsLegacy          bool              `json:"legacy,omitempty"`
	IsRevised         bool              `json:"revised,omitempty"`
	ConvertsUnit      bool              `json:"converts_unit,omitempty"`
	JoinsGroupFields  bool              `json:"joins_group_fields,omitempty"`
	TrimsTraceIDs     bool              `json:"trims_trace_ids,omitempty"`
	HasWideIntegers   bool              `json:"wide_integers,omitempty"`
	MaxSpansPerMinute int64             `json:"max_spans_per_minute,omitempty"`
	Expiry            int64             `json:"expires,omitempty"`
	IsAppliedByTeam   bool              `json:"applied_by_team,omitempty"`
	// Of the rules in an array that have the same Ownership, only the first stores it. The others have its
	// OwnershipNumber, which counts from 1.
	Ownership       string     `json:"ownership,omitempty"`
	OwnershipNumber int        `json:"ownership_number,omitempty"`
	Teams           []api.Team `json:"teams,omitempty"`
}

func newStoredRule(rule *Rule) storedRule {
	return storedRule{
		Name: rule.Name, Group: rule.Group, Team: rule.Team, Expression: rule.Expression, Keep: rule.Keep, SampleRatio: rule.SampleRatio,
		Labels: rule.Labels, IntervalSeconds: rule.IntervalSeconds, JoinWindows: rule.JoinWindows, MaxGroups: rule.MaxGroups,
		MaxBytes: rule.MaxBytes, SkipsExport: rule.SkipsExport, Suspension: rule.Suspension,
		IsLegacy: rule.IsLegacy, IsRevised: rule.IsRevised, ConvertsUnit: rule.ConvertsUnit,
		JoinsGroupFields: rule.JoinsGroupFields, TrimsTraceIDs: rule.TrimsTraceIDs, HasWideIntegers: rule.HasWideIntegers,
		MaxSpansPerMinute: rule.MaxSpansPerMinute, Expiry: rule.Expiry, IsAppliedByTeam: rule.IsAppliedByTeam,
		Ownership: rule.Ownership.Encode(), Teams: rule.teamSet.List(),
	}
}

// setCompressors avoids 1.7 MB of garbage for each version that an apply stores, which can be 100,000.
var setCompressors = sync.Pool{New: func() any {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(setWindowBytes))
	if err != nil { // The options are constant.
		panic(fmt.Sprintf("create the compressor of rule sets: %v", err))
	}
	return compressor
}}

// EncodeSet serializes ruleList in order: one format version byte, then a
// checksummed zstd frame that holds a JSON array with one object per rule.
func EncodeSet(ruleList []*Rule) []byte {
	buffer := bytes.NewBuffer([]byte{setFormatVersion})
	compressor := setCompressors.Get().(*zstd.Encoder)
	defer setCompressors.Put(compressor)
	compressor.Reset(buffer)
	if err := errors.Join(writeRuleArray(compressor, ruleList), compressor.Close()); err != nil {
		// storedRule always marshals, and a bytes.Buffer never fails.
		panic(fmt.Sprintf("encode rule set: %v", err))
	}
	return buffer.Bytes()
}

// writeRuleArray holds the JSON of only one rule at a time.
func writeRuleArray(output io.Writer, ruleList []*Rule) error {
	pending := []byte{'['}
	ownershipNumbers := map[xxh3.Uint128]int{}
	for _, rule := range ruleList {
		stored := newStoredRule(rule)
		if stored.OwnershipNumber = ownershipNumbers[rule.Ownership.GetHash()]; stored.OwnershipNumber > 0 {
			stored.Ownership = ""
		} else if rule.Ownership != nil {
			ownershipNumbers[rule.Ownership.GetHash()] = len(ownershipNumbers) + 1
		}
		encoded, err := json.Marshal(stored)
		if err != nil {
			return err
		}
		if len(pending) == 0 {
			pending = append(pending, ',')
		}
		pending = append(pending, encoded...)
		if _, err := output.Write(pending); err != nil {
			return err
		}
		pending = pending[:0]
	}
	_, err := output.Write(append(pending, "]\n"...))
	return err
}

// DecodeSet is the inverse of EncodeSet.
func DecodeSet(encoded []byte) ([]*Rule, error) {
	ruleList, err := DecodeUnparsedSet(encoded)
	if err := cmp.Or(err, ParseQueries(ruleList)); err != nil {
		return nil, err
	}
	return ruleList, nil
}

// ParseQueries sets the Query of each rule of a decoded set.
func ParseQueries(ruleList []*Rule) error {
	for _, rule := range ruleList {
		if err := rule.parseQuery(nil); err != nil {
			return fmt.Errorf("decode rule set: rule %q: %w", rule.Name, err)
		}
	}
	return nil
}

// DecodeUnparsedSet is a faster DecodeSet that leaves each Query nil. The rules can be compared and
// encoded, but not evaluated.
func DecodeUnparsedSet(encoded []byte) ([]*Rule, error) {
	stored, err := decodeStoredRules(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode rule set: %w", err)
	}
	ruleList := make([]*Rule, len(stored))
	var ownerships []*teams.Ownership
	for index, source := range stored {
		rule := &Rule{
			Name: source.Name, Group: source.Group, Team: source.Team, Expression: source.Expression, Keep: source.Keep,
			Labels: source.Labels, IntervalSeconds: source.IntervalSeconds, MaxGroups: source.MaxGroups, MaxBytes: source.MaxBytes, Suspension: source.Suspension,
			IsLegacy: source.IsLegacy || encoded[0] == legacySetFormatVersion, IsRevised: source.IsRevised,
			ConvertsUnit: source.ConvertsUnit, JoinsGroupFields: source.JoinsGroupFields,
			TrimsTraceIDs: source.TrimsTraceIDs, HasWideIntegers: source.HasWideIntegers, SkipsExport: source.SkipsExport,
			JoinWindows: source.JoinWindows, SampleRatio: source.SampleRatio,
			MaxSpansPerMinute: source.MaxSpansPerMinute, Expiry: source.Expiry, IsAppliedByTeam: source.IsAppliedByTeam,
		}
		if ownerships, err = rule.decodeTeams(source, ownerships); err != nil {
			return nil, fmt.Errorf("decode rule set: rule %q: %w", rule.Name, err)
		}
		rule.Version = rule.computeVersion()
		ruleList[index] = rule
	}
	return ruleList, nil
}

// decodeTeams sets Ownership and teamSet. It returns ownerships, those of the preceding rules, with any new one.
func (r *Rule) decodeTeams(source storedRule, ownerships []*teams.Ownership) (_ []*teams.Ownership, err error) {
	switch number := source.OwnershipNumber; {
	case number < 0 || number > len(ownerships):
		err = fmt.Errorf("ownership_number is %d, expected at most %d", number, len(ownerships))
	case number > 0:
		r.Ownership = ownerships[number-1]
	case source.Ownership != "":
		r.Ownership, err = teams.DecodeOwnership(source.Ownership)
		ownerships = append(ownerships, r.Ownership)
	default:
		r.teamSet, err = teams.NewSet(source.Teams)
	}
	return ownerships, err
}

func decodeStoredRules(encoded []byte) ([]storedRule, error) {
	if len(encoded) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if encoded[0] < legacySetFormatVersion || encoded[0] > setFormatVersion || isDelta(encoded) {
		return nil, fmt.Errorf("format version is %d, expected %d to %d other than %d",
			encoded[0], legacySetFormatVersion, setFormatVersion, deltaFormatVersion)
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(encoded[1:]),
		zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSetTextBytes))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	return readRuleArray(decompressor)
}

// readRuleArray holds the JSON of only one rule at a time, and reads input to its end, which verifies the checksum.
func readRuleArray(input io.Reader) (stored []storedRule, err error) {
	limited := &io.LimitedReader{R: input, N: maxDecodedSetBytes}
	decoder, interned := json.NewDecoder(limited), stringInterner{strings: map[string]string{}}
	if token, err := decoder.Token(); token != json.Delim('[') {
		return nil, cmp.Or(err, errors.New("expected a JSON array"))
	}
	for decoder.More() {
		var rule storedRule
		if err := decoder.Decode(&rule); err != nil {
			return nil, err
		}
		interned.internRule(&rule)
		if limited.N = maxDecodedSetBytes - interned.byteCount; limited.N <= 0 {
			return nil, fmt.Errorf("the rules need more than %d bytes of memory", maxDecodedSetBytes)
		}
		stored = append(stored, rule)
	}
	if _, err := decoder.Token(); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, errors.New("expected nothing after the JSON array"))
	}
	return stored, nil
}

// stringInterner makes decoded rules share equal strings, and estimates their memory.
type stringInterner struct {
	strings   map[string]string
	byteCount int64
}

func (interner *stringInterner) internString(text string) string {
	if shared, isKnown := interner.strings[text]; isKnown {
		return shared
	}
	interner.strings[text] = text
	interner.byteCount += int64(len(text))
	return text
}

func (interner *stringInterner) internRule(rule *storedRule) {
	interner.byteCount += decodedRuleBytes
	for _, text := range []*string{&rule.Name, &rule.Group, &rule.Team, &rule.Expression, &rule.Suspension, &rule.Ownership} {
		*text = interner.internString(*text)
	}
	for name, value := range rule.Labels {
		rule.Labels[name] = interner.internString(value)
		interner.byteCount += int64(decodedLabelBytes + len(name))
	}
}
