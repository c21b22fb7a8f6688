// Package rules reads, validates, versions and combines rule files.
// docs/rules.md defines their format.
package rules

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/spanfold/spanfold/internal/rules/traceql"
	"github.com/spanfold/spanfold/internal/teams"
)

// Default cardinality budgets of a recording rule, per collector and flush.
const (
	DefaultMaxGroups = 1_000_000
	DefaultMaxBytes  = 64 << 20
)

// Version is a hash of a rule's name, expression, labels, interval, JoinWindows, SampleRatio and Ownership, and of the markers of its semantics.
type Version uint64

// String returns 16 hexadecimal digits.
func (v Version) String() string { return fmt.Sprintf("%016x", uint64(v)) }

// Rule is a validated recording, keep or sample rule. It is immutable.
type Rule struct {
	Name        string
	Group       string
	Team        string
	Expression  string
	Keep        bool     // True for a keep or sample rule, whose Query has no function.
	SampleRatio *float64 // Nil unless it is a sample rule.
	Labels      map[string]string
	// IntervalSeconds is the rule's window length. It is 0 only if the group has
	// no interval and Parse was called without the cluster's window.
	IntervalSeconds int64
	// JoinWindows is 0 unless the rule reads other spans of the trace: those at most that many cluster windows away.
	JoinWindows int64
	MaxGroups   int
	MaxBytes    int64
	SkipsExport bool // The rule file says `export: false`. Like the budgets, it is not part of Version.
	// MaxSpansPerMinute and Expiry, in Unix seconds, limit a keep or sample rule unless they are 0.
	MaxSpansPerMinute, Expiry int64
	// IsAppliedByTeam is true if a token without the admin scope made the rule's last change.
	IsAppliedByTeam bool
	Version         Version
	Query           *traceql.Query
	// Ownership is nil unless Team is listed. The rule then matches only the spans that it owns. See BindTeams.
	Ownership *teams.Ownership
	// Suspension is the reason why the rule is not evaluated, or empty. Rule files cannot set it.
	Suspension string
	// IsLegacy and IsRevised are those of Query. They are stored, so a rule has its Version without being parsed.
	IsLegacy, IsRevised bool
	// ConvertsUnit marks a native histogram that would have another unit if release 0.2.0 had stored it.
	ConvertsUnit bool
	// JoinsGroupFields marks a rule whose by() would read several events or links if release 0.3.0 had stored it.
	JoinsGroupFields bool
	// TrimsTraceIDs marks a rule whose pattern would miss trace IDs with leading zeros if release 0.3.0 had stored it.
	TrimsTraceIDs bool
	// HasWideIntegers marks a rule that could round an integer outside the int64 range if release 0.3.0 had stored it.
	HasWideIntegers bool

	teamSet *teams.Set // See PrependTeams.
}

// One of these markers follows the labels in the hash input of a rule with HasWideIntegers, TrimsTraceIDs,
// JoinsGroupFields, ConvertsUnit or IsRevised. The labels are an even number of parts, so no other rule has that input.
const revisionMarker, unitMarker, groupFieldsMarker, traceIDMarker, wideIntegerMarker = "2", "3", "4", "5", "6"

// assignVersion makes r a rule of the current release. Query is nil for an invalid expression.
func (r *Rule) assignVersion() {
	if r.Query != nil {
		r.IsRevised, r.ConvertsUnit, r.Query.IsDecimalOnly = r.Query.IsRevised, r.Query.DependsOnDecimalOnly(), false
		r.JoinsGroupFields, r.Query.HasSeparateGroupFields = r.Query.DependsOnSeparateGroupFields(), false
		r.TrimsTraceIDs = r.Query.TrimsTraceIDs
		r.HasWideIntegers = r.Query.DependsOnWideIntegers()
		r.Query.RoundsWideIntegers = !r.HasWideIntegers
	}
	r.Version = r.computeVersion()
}

// computeVersion hashes the fields that determine the rule's results. Stored
// results are keyed by the hash, so its input encoding must never change.
func (r *Rule) computeVersion() Version {
	parts := []string{r.Name, r.Expression}
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		parts = append(parts, name, r.Labels[name])
	}
	switch {
	case r.HasWideIntegers:
		parts = append(parts, wideIntegerMarker)
	case r.TrimsTraceIDs:
		parts = append(parts, traceIDMarker)
	case r.JoinsGroupFields:
		parts = append(parts, groupFieldsMarker)
	case r.ConvertsUnit:
		parts = append(parts, unitMarker)
	case r.IsRevised:
		parts = append(parts, revisionMarker)
	}
	encoded := binary.AppendVarint(nil, r.IntervalSeconds)
	if r.IsJoin() { // No other rule has its expression, so the input stays unambiguous.
		encoded = binary.AppendVarint(encoded, -r.JoinWindows)
	}
	if r.IsSample() { // No name is empty, so the input stays unambiguous.
		encoded = binary.LittleEndian.AppendUint64(append(encoded, 0), math.Float64bits(*r.SampleRatio))
	}
	if r.Ownership != nil { // No ratio has these bits, which are a NaN.
		hash := r.Ownership.GetHash().Bytes()
		encoded = append(binary.LittleEndian.AppendUint64(append(encoded, 0), math.MaxUint64), hash[:]...)
	}
	for _, part := range parts {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	return Version(xxh3.Hash(encoded))
}
