package teams

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
)

// Reader restricts a request to the data of some teams. A nil Reader has no restriction. It is immutable.
type Reader struct {
	names      []string     // Sorted.
	ownerships []*Ownership // Of the listed ones among names.
	isOwnOnly  bool
	isForRules bool // See WithRuleMasking.
}

// NewReader returns the reader of the named teams. An unlisted one owns no span and no result.
func (set *Set) NewReader(names ...string) *Reader {
	reader := &Reader{names: slices.Compact(slices.Sorted(slices.Values(names)))}
	for _, name := range reader.names {
		if ownership := set.GetOwnership(name); ownership != nil {
			reader.ownerships = append(reader.ownerships, ownership)
		}
	}
	return reader
}

// WithOwnSpansOnly returns a copy that selects spans as a team's rule does: those of other teams serve only as masked
// relatives.
func (reader *Reader) WithOwnSpansOnly() *Reader {
	restricted := *reader
	restricted.isOwnOnly = true
	return &restricted
}

// WithRuleMasking returns a copy, or nil for nil, whose masked spans can be the input of its teams' rules: none of those
// owns a result of MaskResource. Such spans must not reach a response.
func (reader *Reader) WithRuleMasking() *Reader {
	if reader == nil {
		return nil
	}
	copied := *reader
	copied.isForRules = true
	return &copied
}

// SelectsOwnSpans reports whether the reader is a result of WithOwnSpansOnly.
func (reader *Reader) SelectsOwnSpans() bool { return reader != nil && reader.isOwnOnly }

// ListTeams returns the sorted names of the teams, which must not be modified. It returns nil without a restriction.
func (reader *Reader) ListTeams() []string {
	if reader == nil {
		return nil
	}
	return reader.names
}

// HasTeam reports whether the reader may see the rule definitions of a team.
func (reader *Reader) HasTeam(name string) bool {
	return reader == nil || slices.Contains(reader.names, name)
}

// ReadsResultsOf reports whether the reader may see the results of a rule version with ownership. A version without one
// has counted the spans of all teams.
func (reader *Reader) ReadsResultsOf(ownership *Ownership) bool {
	return reader == nil || ownership != nil &&
		slices.ContainsFunc(reader.ownerships, func(own *Ownership) bool { return own.Team == ownership.Team })
}

// Owns reports whether the reader sees the spans of a Resource message body unmasked.
func (reader *Reader) Owns(resource []byte) bool {
	return reader == nil || slices.ContainsFunc(reader.ownerships, func(own *Ownership) bool { return own.Owns(resource) })
}

// ListSelectors returns filters of which each span that the reader owns satisfies at least one.
func (reader *Reader) ListSelectors() (selectors []string) {
	for _, ownership := range reader.ownerships {
		own, _ := ownership.GetSelector()
		selectors = append(selectors, own)
	}
	return selectors
}

// encodedReader is the form of a Reader in calls between nodes.
type encodedReader struct {
	Names      []string `json:"names"`
	Ownerships []string `json:"ownerships"`
	IsOwnOnly  bool     `json:"own_only,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (reader *Reader) MarshalJSON() ([]byte, error) {
	encoded := encodedReader{Names: reader.names, IsOwnOnly: reader.isOwnOnly}
	for _, ownership := range reader.ownerships {
		encoded.Ownerships = append(encoded.Ownerships, ownership.Encode())
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (reader *Reader) UnmarshalJSON(text []byte) error {
	var encoded encodedReader
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	*reader = Reader{names: encoded.Names, isOwnOnly: encoded.IsOwnOnly}
	for _, element := range encoded.Ownerships {
		ownership, err := DecodeOwnership(element)
		if err != nil {
			return err
		}
		if ownership == nil { // It would own all spans.
			return errors.New("decode reader: an element of ownerships is empty")
		}
		reader.ownerships = append(reader.ownerships, ownership)
	}
	return nil
}

type readerKey struct{}

// WithReader returns the context of a request that reader restricts.
func WithReader(ctx context.Context, reader *Reader) context.Context {
	return context.WithValue(ctx, readerKey{}, reader)
}

// GetReader returns the value that WithReader set, or nil.
func GetReader(ctx context.Context) *Reader {
	reader, _ := ctx.Value(readerKey{}).(*Reader)
	return reader
}
