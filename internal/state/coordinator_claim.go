package state

import "github.com/spanfold/spanfold/internal/meta"

const coordinatorClaimKey = RootPrefix + "coordinator-claim"

// CoordinatorClaim names the one worker that polls the nodes in order to replace the coordinator. It affects only
// progress: the compare-and-swap of a tick decides who the coordinator is.
type CoordinatorClaim struct {
	// Revision is that of the claim's key, or 0 if there has never been a claim.
	Revision meta.Revision `json:"-"`
	// Candidate is empty if it has resigned.
	Candidate Process `json:"candidate"`
	// RecordRevision is the revision of the coordinator's record that Candidate replaces. The next tick ends the claim.
	RecordRevision meta.Revision `json:"record_revision"`
}

// ReadCoordinatorClaim returns the latest claim.
func ReadCoordinatorClaim(store meta.Store) (*CoordinatorClaim, error) {
	entries, _, err := store.Read(meta.SelectKey(coordinatorClaimKey))
	if err != nil || len(entries) == 0 {
		return &CoordinatorClaim{}, err
	}
	claim, err := Decode[CoordinatorClaim](entries[0])
	if err != nil {
		return nil, err
	}
	claim.Revision = entries[0].Revision
	return claim, nil
}

// Commit writes the claim, and sets its Revision. It returns meta.ErrConflict if the claim's key has changed since
// Revision, or the coordinator's record since RecordRevision.
func (claim *CoordinatorClaim) Commit(store meta.Store) error {
	revision, err := store.Commit(
		[]meta.Condition{{Key: coordinatorClaimKey, Revision: claim.Revision}, {Key: CoordinatorRecord.Key(), Revision: claim.RecordRevision}},
		[]meta.Write{{Key: coordinatorClaimKey, Value: Encode(claim)}})
	if err == nil {
		claim.Revision = revision
	}
	return err
}
