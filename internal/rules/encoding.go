package rules

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

const (
	// legacySetFormatVersion is that of release 0.1.0, whose rules are all legacy. That release rejects any other
	// version, so it never evaluates a newer rule under its own semantics.
	legacySetFormatVersion = 1
	setFormatVersion       = 3
	maxDecodedSetBytes     = 256 << 20
	setWindowBytes         = 256 << 10 // Bounds the memory of the zstd encoder.
)

// storedRule is a Rule without the derived fields Version and Query.
type storedRule struct {
	Name            string            `json:"name"`
	Group           string            `json:"group"`
	Team            string            `json:"team"`
	Expression      string            `json:"expr"`
	Keep            bool              `json:"keep,omitempty"`
	Labels          map[string]string `json:"labels,omitempty"`
	IntervalSeconds int64             `json:"interval_seconds"`
	MaxGroups       int               `json:"max_groups"`
	MaxBytes        int64             `json:"max_bytes"`
	Suspension      string            `json:"suspension,omitempty"`
	IsLegacy        bool              `json:"legacy,omitempty"`
	IsRevised       bool              `json:"revised,omitempty"`
	ConvertsUnit    bool              `json:"converts_unit,omitempty"`
}

// EncodeSet serializes ruleList in order: one format version byte, then a
// checksummed zstd frame that holds a JSON array with one object per rule.
func EncodeSet(ruleList []*Rule) []byte {
	stored := make([]storedRule, len(ruleList))
	for index, rule := range ruleList {
		stored[index] = storedRule{
			Name: rule.Name, Group: rule.Group, Team: rule.Team, Expression: rule.Expression, Keep: rule.Keep,
			Labels: rule.Labels, IntervalSeconds: rule.IntervalSeconds, MaxGroups: rule.MaxGroups, MaxBytes: rule.MaxBytes, Suspension: rule.Suspension,
			IsLegacy: rule.IsLegacy, IsRevised: rule.IsRevised, ConvertsUnit: rule.ConvertsUnit,
		}
	}
	buffer := bytes.NewBuffer([]byte{setFormatVersion})
	compressor, err := zstd.NewWriter(buffer, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(setWindowBytes))
	if err == nil {
		err = errors.Join(json.NewEncoder(compressor).Encode(stored), compressor.Close())
	}
	if err != nil { // The options are constant, storedRule always marshals, and a bytes.Buffer never fails.
		panic(fmt.Sprintf("encode rule set: %v", err))
	}
	return buffer.Bytes()
}

// DecodeSet is the inverse of EncodeSet.
func DecodeSet(encoded []byte) ([]*Rule, error) {
	ruleList, err := DecodeUnparsedSet(encoded)
	for _, rule := range ruleList {
		if err := rule.parseQuery(nil); err != nil {
			return nil, fmt.Errorf("decode rule set: rule %q: %w", rule.Name, err)
		}
	}
	return ruleList, err
}

// DecodeUnparsedSet is a faster DecodeSet that leaves each Query nil. The rules can be compared and
// encoded, but not evaluated.
func DecodeUnparsedSet(encoded []byte) ([]*Rule, error) {
	stored, err := decodeStoredRules(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode rule set: %w", err)
	}
	ruleList := make([]*Rule, len(stored))
	for index, source := range stored {
		rule := &Rule{
			Name: source.Name, Group: source.Group, Team: source.Team, Expression: source.Expression, Keep: source.Keep,
			Labels: source.Labels, IntervalSeconds: source.IntervalSeconds, MaxGroups: source.MaxGroups, MaxBytes: source.MaxBytes, Suspension: source.Suspension,
			IsLegacy: source.IsLegacy || encoded[0] == legacySetFormatVersion, IsRevised: source.IsRevised,
			ConvertsUnit: source.ConvertsUnit,
		}
		rule.Version = rule.computeVersion()
		ruleList[index] = rule
	}
	return ruleList, nil
}

func decodeStoredRules(encoded []byte) ([]storedRule, error) {
	if len(encoded) == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	if encoded[0] < legacySetFormatVersion || encoded[0] > setFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d to %d",
			encoded[0], legacySetFormatVersion, setFormatVersion)
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxDecodedSetBytes))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	decompressed, err := decompressor.DecodeAll(encoded[1:], nil)
	if err != nil {
		return nil, err
	}
	var stored []storedRule
	err = json.Unmarshal(decompressed, &stored)
	return stored, err
}
