// Package usage counts what each team sends and stores. Each node has a Meter, whose counts reach the coordinator's Ledger
// in the answers to its polls. A team is identified by its name, and the spans of no team by "".
package usage

// Counts is one team's activity in some period.
type Counts struct {
	// ReceivedSpans were in acknowledged requests. They include retried copies, and invalid and out-of-window spans.
	ReceivedSpans int64 `json:"received_spans,omitempty"`
	// DelayedSpans is the part of ReceivedSpans from delayed requests that had several teams' spans.
	DelayedSpans int64 `json:"delayed_spans,omitempty"`
	// RefusedSpans got a retryable error for the team's quota. Each attempt counts.
	RefusedSpans int64 `json:"refused_spans,omitempty"`
	// RejectedSpans were removed for the quota from requests whose other spans were accepted.
	RejectedSpans int64 `json:"rejected_spans,omitempty"`
	// Requests counts the requests with received, refused or rejected spans.
	Requests int64 `json:"requests,omitempty"`
	// StoredSpans went to trace blocks. StoredBytes is their size before compression, and StoredWeight estimates that after
	// it, in a unit that only compares teams.
	StoredSpans  int64 `json:"stored_spans,omitempty"`
	StoredBytes  int64 `json:"stored_bytes,omitempty"`
	StoredWeight int64 `json:"stored_weight,omitempty"`
	// BlockBytes is the size of new trace blocks. They hold the spans of all teams, so only the team "" has it.
	BlockBytes int64 `json:"block_bytes,omitempty"`
}

// listFields returns the fields in the order of a report.
func (counts *Counts) listFields() [9]*int64 {
	return [...]*int64{
		&counts.ReceivedSpans, &counts.RefusedSpans, &counts.RejectedSpans, &counts.Requests,
		&counts.StoredSpans, &counts.StoredBytes, &counts.StoredWeight, &counts.BlockBytes, &counts.DelayedSpans,
	}
}

// Add adds other to counts.
func (counts *Counts) Add(other Counts) {
	addends := other.listFields()
	for index, field := range counts.listFields() {
		*field += *addends[index]
	}
}

// CountOfferedSpans returns the spans that clients have sent, whatever their outcome.
func (counts *Counts) CountOfferedSpans() int64 {
	return counts.ReceivedSpans + counts.RefusedSpans + counts.RejectedSpans
}

// ByTeam holds counts by the name of a team.
type ByTeam map[string]*Counts

// Add adds counts to those of team.
func (byTeam ByTeam) Add(team string, counts Counts) {
	sum := byTeam[team]
	if sum == nil {
		sum = &Counts{}
		byTeam[team] = sum
	}
	sum.Add(counts)
}

// AddAll adds the counts of each team of other.
func (byTeam ByTeam) AddAll(other ByTeam) {
	for team, counts := range other {
		byTeam.Add(team, *counts)
	}
}
