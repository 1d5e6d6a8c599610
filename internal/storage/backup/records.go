package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A backup is whole once each of its groups has a manifest of it. Its record is then written, and names those manifests. Pruning counts
// only backups with records. A restore and a check also count a backup that has all its manifests and no record, unless it was made
// during an upgrade. So does the pruning of a full bucket, if that backup is of cluster format 1.

const (
	recordPrefix = "/backup-"
	// manifestsAtOnce bounds the reads of manifests that no record names.
	manifestsAtOnce = 4
)

// rank is a backup's place among those of its bucket.
type rank struct {
	number uint64
	began  int64
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.number, other.number), cmp.Compare(r.began, other.began))
}

func rankOf(r *catalog.Record) rank { return rank{r.Number, r.Began} }

// listedRecord is a record's object, with what its name says.
type listedRecord struct {
	name string
	size int64
	rank
}

func recordName(clusterID string, r *catalog.Record) string {
	return clusterID + recordPrefix + stemOf(r)
}

// stemOf returns how the names of a backup's record and closing end.
func stemOf(r *catalog.Record) string {
	return fmt.Sprintf("%012d-%d-%s", r.Number, r.Began, hashOfID(r.ID))
}

func hashOfID(id string) string { return fmt.Sprintf("%016x", xxhash.Sum64String(id)) }

// parseRank reads the name of a record or a closing, after its prefix.
func parseRank(prefix, name string) (r rank, ok bool) {
	stem, ok := strings.CutPrefix(name, prefix)
	var hash uint64
	_, err := fmt.Sscanf(stem, "%d-%d-%x", &r.number, &r.began, &hash)
	return r, ok && err == nil && strings.HasSuffix(stem, fmt.Sprintf("%d-%016x", r.began, hash))
}

// listRecords returns those of a cluster, oldest first.
func (t *Archive) listRecords(clusterID string) (records []listedRecord, err error) {
	err = t.Bucket.List(clusterID+recordPrefix, func(name string, size int64) error {
		if r, ok := parseRank(clusterID+recordPrefix, name); ok {
			records = append(records, listedRecord{name, size, r})
		}
		return nil
	})
	slices.SortStableFunc(records, func(a, b listedRecord) int { return a.compare(b.rank) })
	return records, err
}

func (t *Archive) readRecord(o listedRecord) (*catalog.Record, error) {
	return objstore.ReadWhole(t.Store, o.name, o.size, catalog.DecodeRecord)
}

// Record writes the record of a backup whose request has all its parts, unless that is there. It may be repeated.
func (b *Job) Record() error {
	if err := b.reach(); err != nil {
		return err
	}
	r := b.record()
	name := recordName(b.clusterID, r)
	if there, err := objstore.Has(b.to.Bucket, name); there || err != nil {
		return err
	}
	// Without them a restored cluster could take no import or correction of their time.
	if err := b.KeepSchemes(); err != nil {
		return b.makeRoom(err)
	}
	if err := b.Unspoilt(); err != nil {
		return err
	}
	volumes, _, err := listVolumes(b.to.Bucket, b.clusterID)
	if err != nil {
		return err
	}
	r.Volumes = len(volumes)
	if b.Group.Receipt().Site == 0 { // Mark may have had no room.
		err = claim(b.to.Bucket, b.clusterID, 0)
	}
	if err == nil {
		err = b.close(r)
	}
	if err == nil {
		err = b.put(name, r.Encode())
	}
	return b.makeRoom(err)
}

func (b *Job) record() *catalog.Record {
	r := &catalog.Record{ID: b.Request.ID, Number: math.MaxUint64, Began: b.Request.Began, Parts: b.Request.Parts}
	for _, part := range r.Parts {
		r.Number = min(r.Number, part.Number)
	}
	return r
}

// choice is the backup to restore or to check.
type choice struct {
	*catalog.Record
	// unfinished is when the last of the later backups began, which are not whole, or 0.
	unfinished int64
	// outranked is the latest time of a whole backup that ranks lower, bears a later time, and is not known to be older. It is 0 if there is
	// none. Either the clocks were wrong, or that backup really is newer, and got its number while cluster time had gone back and no record
	// was in the bucket.
	outranked int64
	// damaged describes the records and manifests that could not be read, and may belong to a later backup.
	damaged []string
	// others are the earlier whole backups, in order, unless the operator has chosen by time.
	others []*catalog.Record
}

// doubt returns a *ChoiceError if the order of the backups and their times disagree on which is the newest.
func (c choice) doubt() error {
	if c.outranked == 0 {
		return nil
	}
	return &ChoiceError{AsOf: []int64{c.Began, c.outranked}, text: fmt.Sprintf(
		"the backup of %s comes last in the bucket's order, but that of %s bears a later time, so the clocks or the disks went back; "+
			"choose the one that was really made last, with --as-of %[1]s or --as-of %[2]s", instant(c.Began), instant(c.outranked))}
}

var (
	errUnfinished = errors.New("the backup was never finished; run it again")
	errTooLate    = errors.New("no backup that the bucket still has began by that time; give a later one")
)

// chooseBackup returns the newest whole backup that began by a time, and renews h.
func (t *Archive) chooseBackup(h *holdings, asOf int64) (c choice, err error) {
	records, loose, err := t.readBackups(h, &c.damaged)
	if err != nil {
		return c, err
	}
	whole, unfinished := assemble(loose)
	all := slices.Concat(whole, records)
	late := func(r *catalog.Record) bool { return r.Began > asOf }
	anyLate := slices.ContainsFunc(all, late)
	if all = slices.DeleteFunc(all, late); len(all) == 0 && anyLate {
		return c, errTooLate
	}
	if len(all) == 0 {
		return c, errUnfinished
	}
	slices.SortStableFunc(all, func(a, b *catalog.Record) int { return rankOf(a).compare(rankOf(b)) })
	if c.Record = all[len(all)-1]; asOf == math.MaxInt64 {
		c.others = all[:len(all)-1]
	}
	for _, r := range all {
		if r.Began > asOf-int64(time.Second) { // An operator who gives the very second in which a backup began gets that one, whatever its rank.
			c.Record = r
		}
	}
	for _, r := range all {
		if r.Began-c.Began >= int64(time.Second) && !follows(c.Record, r) {
			c.outranked = max(c.outranked, r.Began)
		}
	}
	for _, r := range unfinished {
		if !late(r) && rankOf(r).compare(rankOf(c.Record)) > 0 {
			c.unfinished = r.Began
		}
	}
	return c, nil
}

// follows reports whether a backup is known to be the newer of two, though it bears the earlier time: each part saw the other's record.
func follows(r, other *catalog.Record) bool {
	for _, part := range r.Parts {
		if !slices.Contains(part.Follows, other.Began) {
			return false
		}
	}
	return true
}

// readBackups returns the records and the parts that have none, and renews h.
func (t *Archive) readBackups(h *holdings, damaged *[]string) ([]*catalog.Record, []loosePart, error) {
	records, err := t.readRecords(h.clusterID, damaged)
	if err != nil {
		return nil, nil, err
	}
	// A record comes after all that it names, so the folders are listed after the records.
	again, err := t.listHoldings(h.clusterID + "/")
	if err != nil {
		return nil, nil, err
	}
	if len(again) > 0 {
		*h = *again[0]
	}
	loose, err := t.looseParts(h, records, damaged)
	return records, loose, err
}

// readRecords returns those that are sound. A record that is pruned meanwhile has a later one, whose manifests the caller will list.
func (t *Archive) readRecords(clusterID string, damaged *[]string) (records []*catalog.Record, err error) {
	listed, err := t.listRecords(clusterID)
	for i := 0; i < len(listed) && err == nil; i++ {
		var r *catalog.Record
		if r, err = t.readRecord(listed[i]); err == nil {
			records = append(records, r)
		}
		err = t.noteDamage(listed[i].name, err, damaged)
	}
	return records, err
}

// noteDamage adds the failure of a read to damaged if the object is corrupt, and returns any other failure. It ignores an object that
// has been pruned since it was listed.
func (t *Archive) noteDamage(name string, failure error, damaged *[]string) error {
	if !errors.Is(failure, objstore.ErrDamaged) {
		return failure
	}
	there, err := objstore.Has(t.Bucket, name)
	if there {
		*damaged = append(*damaged, failure.Error())
	}
	return err
}

// backupAttempts bounds how often backups may come and go while one is read.
const backupAttempts = 5

// withBackup calls use with the newest whole backup that began by a time. If use finds damage and the backup has changed meanwhile, it
// starts again, since the backup may have been pruned, or listed before it was whole.
func (t *Archive) withBackup(h *holdings, asOf int64, use func(choice) (sound bool, err error)) error {
	var last choice
	var seen holdings
	for attempt := range backupAttempts {
		chosen, err := t.chooseBackup(h, asOf)
		if err != nil || attempt > 0 && chosen.same(h, last, &seen) {
			return err
		}
		if sound, err := use(chosen); sound || err != nil {
			return err
		}
		last, seen = chosen, *h
	}
	return errors.New("other backups keep changing the bucket; try again")
}

// same reports whether two choices have the same manifests, and their listings differ in nothing that those could name.
func (c choice) same(h *holdings, earlier choice, seen *holdings) bool {
	if !maps.EqualFunc(c.Parts, earlier.Parts, func(a, b cluster.BackupPart) bool { return a.Manifest == b.Manifest }) {
		return false
	}
	// A listing may miss a backup's last objects and yet have its manifest, unless the record was there before it began.
	recorded := earlier.ID != ""
	return recorded || !slices.ContainsFunc(h.groups(), func(g timeline.GroupID) bool { return !maps.Equal(h.folder(g).Bytes, seen.folder(g).Bytes) })
}

// loosePart is a manifest of a backup with no record.
type loosePart struct {
	group    timeline.GroupID
	manifest string
	lacks    []cluster.Lack
	*catalog.Backup
}

func (p loosePart) part() cluster.BackupPart {
	return cluster.BackupPart{Manifest: p.manifest, Lacks: p.lacks}
}

// looseParts returns the parts that no record names, by group and then in order of revision.
func (t *Archive) looseParts(h *holdings, records []*catalog.Record, damaged *[]string) (parts []loosePart, err error) {
	var objects []objstore.Object
	for _, group := range h.groups() {
		for _, o := range h.folders[group].Manifests {
			if !slices.ContainsFunc(records, func(r *catalog.Record) bool { return r.Parts[group].Manifest == o.Name }) {
				parts, objects = append(parts, loosePart{group: group, manifest: o.Name}), append(objects, o)
			}
		}
	}
	failures := make([]error, len(parts))
	_ = sched.Parallel(t.Runtime, len(parts), manifestsAtOnce, func(i int) error {
		var m *catalog.Manifest
		if m, failures[i] = t.ReadManifest(objects[i]); m == nil {
			return nil
		}
		var givenUp bool
		if givenUp, failures[i] = t.givenUp(h, parts[i].group, m); !givenUp {
			parts[i].Backup, parts[i].lacks = m.Backup, lacksOf(m, parts[i].group)
		}
		return nil
	})
	for i, failure := range failures {
		if err := t.noteDamage(parts[i].manifest, failure, damaged); err != nil {
			return nil, err
		}
	}
	// A group makes its part again under a new leader.
	return slices.DeleteFunc(parts, func(p loosePart) bool {
		return p.Backup == nil || slices.ContainsFunc(records, func(r *catalog.Record) bool { return r.ID == p.ID })
	}), nil
}

// assemble makes records for the backups that have none, in order of time.
func assemble(loose []loosePart) (whole, unfinished []*catalog.Record) {
	byTime := map[int64]*catalog.Record{}
	needs, needsRecord := map[int64][]timeline.GroupID{}, map[int64]bool{}
	for _, p := range loose {
		r := cmp.Or(byTime[p.Began], &catalog.Record{Number: p.Number, Began: p.Began, Parts: map[timeline.GroupID]cluster.BackupPart{}})
		r.Number, r.Parts[p.group] = min(r.Number, p.Number), p.part()
		byTime[p.Began], needs[p.Began] = r, p.Groups
		needsRecord[p.Began] = needsRecord[p.Began] || cluster.NeedsRecord(p.ID)
	}
	slices.SortStableFunc(loose, func(a, b loosePart) int { return cmp.Compare(a.Began, b.Began) })
	for _, began := range slices.Sorted(maps.Keys(byTime)) {
		r, lacking := byTime[began], needsRecord[began]
		for _, group := range needs[began] {
			if r.Parts[group].Manifest != "" {
				continue
			}
			i := standInFor(loose, group, began)
			if lacking = lacking || i < 0; i >= 0 {
				r.Parts[group] = loose[i].part()
			}
		}
		if lacking {
			unfinished = append(unfinished, r)
		} else {
			whole = append(whole, r)
		}
	}
	return whole, unfinished
}
