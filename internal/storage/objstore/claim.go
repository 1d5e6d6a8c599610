package objstore

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// ClaimName is the one object by which clusters, and the copies of one cluster, compete for a bucket or prefix.
const ClaimName = "wattshed-claim"

// maxClaimBytes is far above any claim.
const maxClaimBytes = 4096

// ErrClaimed refuses a bucket whose claim is another's.
var ErrClaimed = errors.New("the bucket is taken")

// Claim says whose a bucket is. It is written once, by a conditional write, so only one of two rivals gets the bucket.
type Claim struct {
	Cluster string `json:"cluster"`
	// Backups is set if the bucket takes the backups of the cluster's copy at Site. Otherwise it is the cluster's own, and
	// its mark has Nonce.
	Backups bool   `json:"backups,omitempty"`
	Site    uint64 `json:"site,omitempty,string"`
	Nonce   uint64 `json:"nonce,omitempty,string"`
}

// ReadClaim returns nil if the bucket has none.
func ReadClaim(b bucket.Bucket) (claim *Claim, err error) {
	err = b.List(ClaimName, func(name string, size int64) error {
		if name != ClaimName {
			return nil
		}
		data := make([]byte, min(size, maxClaimBytes))
		if err := b.ReadAt(name, data, 0); err != nil {
			return err
		}
		if claim = new(Claim); json.Unmarshal(data, claim) != nil || claim.Cluster == "" {
			return fmt.Errorf("%w, but its object %s is damaged; remove that if no other cluster uses the bucket", ErrClaimed, name)
		}
		return nil
	})
	return claim, err
}

// Stake writes the claim unless the bucket has one, and returns the one that stands. It fails if that is of another cluster or
// for another use.
func (c Claim) Stake(b bucket.Bucket) (*Claim, error) {
	stands, err := ReadClaim(b)
	if stands == nil && err == nil {
		data, _ := json.Marshal(c) // It cannot fail on strings and integers.
		if err := b.PutNew(ClaimName, data); err != nil && !errors.Is(err, bucket.ErrExists) {
			return nil, fmt.Errorf("%w: %w", ErrNotPut, err)
		}
		stands, err = ReadClaim(b)
	}
	switch {
	case err != nil:
		return nil, err
	case stands == nil:
		return nil, fmt.Errorf("the bucket does not list %s, which was just written", ClaimName)
	case stands.Cluster != c.Cluster:
		return nil, fmt.Errorf("%w by the cluster %s, as its object %s says; give another bucket or prefix", ErrClaimed, stands.Cluster, ClaimName)
	case stands.Backups && !c.Backups:
		return nil, ErrBackup
	case c.Backups && !stands.Backups:
		return nil, ErrOwnBucket
	}
	return stands, nil
}
