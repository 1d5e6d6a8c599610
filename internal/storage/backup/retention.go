package backup

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// retention says which backups stay.
type retention struct {
	// oldest is the newest whole backup that is Keep old, if there is one. It stays, and all that rank after it.
	oldest    *rank
	manifests []string // the group's manifests of the backups that stay
	// lossStands is set if the newest backup has a loss. The backups from before the first record, such as those of format 1, then stay too,
	// since they may be from before that loss.
	lossStands bool
	// unread is set if a record that stays could not be read. Its manifests stay by their own rank.
	unread bool
}

func (r *retention) keep(backup *catalog.Record, group timeline.GroupID) {
	if part, ok := backup.Parts[group]; ok {
		r.manifests = append(r.manifests, part.Manifest)
	}
}

func (r *retention) expires(backup rank) bool {
	return r.oldest != nil && backup.compare(*r.oldest) < 0
}

// outlives reports whether a manifest that cannot be read is surely older than all that stays. The damage may be only in this read.
func (r *retention) outlives(manifest string) bool {
	return r.oldest != nil && !r.lossStands && !r.unread && len(r.manifests) > 0 && manifest < slices.Min(r.manifests)
}

// pruneRecords deletes the records and closings of outdated backups, and returns which backups stay. It is the first step of pruning, so
// that no record names an object that is gone.
func (b *Job) pruneRecords(own *catalog.Record, unrecorded []*catalog.Record) (kept retention, err error) {
	listed, err := b.to.listRecords(b.clusterID)
	if err != nil {
		return kept, err
	}
	at := slices.IndexFunc(listed, func(o listedRecord) bool { return o.name == recordName(b.clusterID, own) })
	if at < 0 && !slices.Contains(unrecorded, own) {
		return kept, errors.New("the bucket does not list the backup's record")
	}
	consider := func(earlier rank) {
		if time.Duration(min(b.Request.Began, b.Group.Aged())-earlier.began) >= b.Request.Keep && !kept.expires(earlier) {
			kept.oldest = &earlier
		}
	}
	for _, o := range listed[:max(at, 0)] {
		consider(o.rank)
	}
	for _, r := range unrecorded {
		if rankOf(r).compare(rankOf(own)) < 0 {
			consider(rankOf(r))
		}
	}
	for _, r := range unrecorded {
		if !kept.expires(rankOf(r)) {
			kept.keep(r, b.GroupID)
		}
	}
	kept.lossStands = predatesLoss(new(catalog.Record), own)
	for _, o := range listed {
		r, err := b.to.readRecord(o)
		switch {
		case errors.Is(err, objstore.ErrDamaged) && !kept.expires(o.rank):
			kept.unread, err = true, nil
		case errors.Is(err, objstore.ErrDamaged) && !kept.lossStands: // While a loss stands, it may be from before that.
			err = b.delete(o.name)
		case err != nil:
		case kept.expires(o.rank) && !predatesLoss(r, own):
			err = b.delete(o.name)
		default:
			kept.keep(r, b.GroupID)
		}
		if err != nil {
			return kept, err
		}
	}
	closings := b.clusterID + closingPrefix
	return kept, b.deleteListed(closings, func(name string) bool {
		closed, ok := parseRank(closings, name)
		return ok && kept.expires(closed)
	})
}

// predatesLoss reports whether a backup is from before a loss that the newest backup still has. It may then have the last copy of those
// points.
func predatesLoss(r, newest *catalog.Record) bool {
	for group, part := range newest.Parts {
		for _, lack := range part.Lacks {
			if !slices.ContainsFunc(r.Parts[group].Lacks, func(other cluster.Lack) bool { return other.ID == lack.ID }) {
				return true
			}
		}
	}
	return false
}

// outdates reports whether a sound manifest that no kept record names is of a backup from before all that stay.
func (r *retention) outdates(part *catalog.Backup) bool {
	return (part.Number > 0 && !part.First || !r.lossStands) && r.expires(rank{part.Number, part.Began})
}
