package object

import (
	"fmt"
	"slices"
)

const claimFormat = "%012d-%012d" + fileSuffix

// retentionClaim forbids the deletion of each uploaded object whose MaxTime is at most maxTime, until the object is
// retentionSeconds old. Claims are in the bucket, because a copy of a cluster shares its objects but not its etcd.
type retentionClaim struct{ retentionSeconds, maxTime int64 }

// formatKey returns a key that sorts after those of the claims that this one supersedes, so that
// a listing during a replacement includes the old claim or the new one.
func (claim retentionClaim) formatKey(prefix string) string {
	return prefix + fmt.Sprintf(claimFormat, claim.retentionSeconds, claim.maxTime)
}

func parseClaim(fileName string) (claim retentionClaim, err error) {
	_, err = fmt.Sscanf(fileName, claimFormat, &claim.retentionSeconds, &claim.maxTime)
	return claim, err
}

func (claim retentionClaim) retainsObject(maxTime, now int64) bool {
	return maxTime <= claim.maxTime && maxTime >= now-claim.retentionSeconds
}

// isObsolete reports whether, from now on, the claim retains nothing beyond the other claims.
func (claim retentionClaim) isObsolete(claims []retentionClaim, now int64) bool {
	return !claim.retainsObject(claim.maxTime, now) || slices.ContainsFunc(claims, func(other retentionClaim) bool {
		return other != claim && other.retentionSeconds >= claim.retentionSeconds && other.maxTime >= claim.maxTime
	})
}
