package member

import "context"

// VerificationKeyCount is the number of keys that one periodic verification reads.
const VerificationKeyCount = verificationKeyCount

// WithQuota returns options with another quota for etcd's database.
func (options Options) WithQuota(quotaBytes int64) Options {
	options.quotaBytes = quotaBytes
	return options
}

// VerifyValues runs one periodic verification from firstKey, and returns the first key of the next.
func (member *Member) VerifyValues(ctx context.Context, firstKey []byte) ([]byte, error) {
	running, _ := member.getState()
	return running.verifyValues(ctx, firstKey, verificationKeyCount)
}

// AdmitLearner handles the admission request of a member at address.
func (member *Member) AdmitLearner(ctx context.Context, address string) error {
	_, err := member.wrapMembershipChange(member.admitMember)(ctx, controlRequest{Address: address, NodeID: address})
	return err
}
