package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Plan is what a cluster that is restored from a bucket would hold.
type Plan struct {
	cluster.Restore
	// Until is the time before which the restored cluster holds every point. That goes by when each point was acknowledged if FromBackup is
	// set, and otherwise by its timestamp. What is Unreadable, and the known losses in the Portrait, are exceptions.
	Until      int64
	FromBackup bool
	// OnTimeUntil is the same for the points that were acknowledged within catalog.Grace of their stamps. It is never earlier.
	OnTimeUntil int64
	// LateUntil is set if the source is a cluster's own bucket. Late points and edits that were acknowledged from then on may be
	// missing, even if they are stamped before Until.
	LateUntil int64
	// Unknown are the groups that Until does not cover. They had partitions, and nothing in the bucket, so they may
	// have had points that were not sealed yet.
	Unknown []timeline.GroupID
	// Oldest is where its history begins, and OldestHot where its hot points do.
	Oldest, OldestHot int64
	// Lacks says what the source had and the bucket cannot give.
	Lacks []string
	// Unreadable has the times of the cold segments that the bucket cannot give.
	Unreadable map[timeline.GroupID][]point.Span
	// LaterDeletes are the numbers of those that were made while the backup ran, and that it has taken in.
	LaterDeletes []uint64
	// Unfinished is when a later backup began that is not whole, or 0.
	Unfinished int64
	// RivalSites are those of the copies of the cluster whose histories are passed over.
	RivalSites []uint64
	// LacksRevocations is set if the manifests are of cluster format 1, which kept none.
	LacksRevocations bool
	// Borrows are the buckets from which the source was itself restored, and still read some cold segments.
	Borrows []string

	archive     *Archive
	url         string
	held        *holdings
	record      string                      // the backup's, if it has one
	wallClock   int64                       // the latest clock of any store that wrote one of the manifests
	recent      int64                       // an older view may be of another history, whatever its revision
	gathered    cluster.Portrait            // the known losses, revocations, retentions and times of all the manifests
	editEnded   []func(*cluster.Edit) bool  // by the record of each manifest
	erasedByAll uint64                      // the last delete that every manifest has taken
	erasing     map[uint64]bool             // the deletes that hide points of some manifest
	holders     []timeline.GroupID          // the groups with data in the bucket
	lent        map[cluster.Lender][]string // the objects that the restore reads
	unreachable map[string]error            // those of Borrows that do not answer
}

// PlanRestore reads the manifests of the bucket at a URL, which must be the Archive's. The id may be empty unless the bucket
// holds several clusters. Of backups it takes the newest whole one that began by a time, and of the histories in a cluster's own
// bucket the one that ended last by then. With math.MaxInt64 the operator has given no time. Where only an operator can choose, its
// error is a *ChoiceError.
func (t *Archive) PlanRestore(url, clusterID string, asOf int64) (*Plan, error) {
	all, err := t.listHoldings(clusterID)
	switch {
	case err != nil:
		return nil, err
	case len(all) == 0:
		return nil, errNoData
	case len(all) > 1:
		var ids []string
		for _, h := range all {
			ids = append(ids, h.clusterID)
		}
		return nil, fmt.Errorf("the bucket holds the clusters %s; choose one with --cluster", strings.Join(ids, " and "))
	}
	p := t.newPlan(url, all[0])
	if p.FromBackup, err = t.isBackup(p.held); err != nil {
		return nil, err
	}
	if p.FromBackup {
		err = t.planBackup(p, asOf)
	} else {
		err = t.planBucket(p, asOf)
	}
	if err == nil {
		err = p.finish()
	}
	return p, err
}

func (t *Archive) newPlan(url string, held *holdings) *Plan {
	p := &Plan{Until: math.MaxInt64, OnTimeUntil: math.MaxInt64, Oldest: math.MaxInt64, OldestHot: math.MaxInt64, archive: t, url: url, held: held}
	p.lent, p.CutOffs, p.Room = map[cluster.Lender][]string{}, map[timeline.GroupID]int64{}, map[timeline.GroupID]int64{}
	p.Origins, p.Unreadable, p.unreachable = map[timeline.GroupID]*cluster.Origin{}, map[timeline.GroupID][]point.Span{}, map[string]error{}
	p.erasedByAll, p.erasing = math.MaxUint64, map[uint64]bool{}
	return p
}

var errNoData = errors.New("the bucket holds no data to restore")

func (t *Archive) planBackup(p *Plan, asOf int64) error {
	return t.withBackup(p.held, asOf, func(chosen choice) (bool, error) {
		if err := chosen.doubt(); err != nil {
			return false, err
		}
		*p = *t.newPlan(p.url, p.held)
		err := t.planParts(p, chosen)
		return len(p.Lacks) == 0, err
	})
}

func (t *Archive) planParts(p *Plan, chosen choice) error {
	p.FromBackup, p.Unfinished, p.Lacks = true, chosen.unfinished, chosen.damaged
	if chosen.ID != "" {
		p.record = recordName(p.held.clusterID, chosen.Record)
	}
	pasts := map[uint64][]*catalog.StoredTimeline{}
	for _, group := range slices.Sorted(maps.Keys(chosen.Parts)) {
		name := chosen.Parts[group].Manifest
		m, err := t.namedManifest(p.held.folder(group), name)
		switch {
		case errors.Is(err, objstore.ErrDamaged):
			p.lack(group, name, 0, timeline.Open, err)
		case err != nil:
			return err
		default:
			if err := t.checkDescent(p.held.folder(group), chosen, group, m); err != nil {
				return err
			}
			if from, err := madeTooSoon(group, m); err != nil {
				p.lack(group, name, from, m.RebuiltAt, err)
			}
			if p.add(group, name, m); m.Timeline != nil && m.Cluster != nil && m.Cluster.Past != nil {
				pasts[m.Cluster.Past.Hash] = append(pasts[m.Cluster.Past.Hash], m.Timeline)
			}
		}
	}
	p.Until = chosen.Began
	return t.restorePast(p, pasts)
}

func (t *Archive) planBucket(p *Plan, asOf int64) error {
	line, err := t.descentOf(p.held, asOf)
	if err != nil {
		return err
	}
	p.recent, p.RivalSites = line.recent, line.rivalSites
	for _, group := range p.held.groups() {
		held, folder := p.held.folders[group], objstore.Folder(p.held.clusterID, group)
		last, err := t.headOf(line, group, held.Manifests)
		p.Lacks = append(p.Lacks, last.damaged...)
		switch {
		case err != nil:
			return err
		case last.ambiguity != nil:
			return last.ambiguity
		case last.Manifest != nil:
			p.add(group, last.Name, last.Manifest)
		case held.Segments && len(held.Manifests) == 0 || last.orphaned || len(last.damaged) > 0:
			p.lack(group, folder, 0, timeline.Open, fmt.Errorf("%w: %s has data, and no manifest of it", objstore.ErrDamaged, folder))
		}
	}
	return nil
}

// lack declares a known loss for the points of some object.
func (p *Plan) lack(group timeline.GroupID, name string, from, until int64, reason error) {
	p.Lacks = append(p.Lacks, reason.Error())
	p.gathered.Groups = max(p.gathered.Groups, int(group)+1)
	// The id follows from the name, so that a repeated command asks for the same.
	p.gathered.AddLosses(group, cluster.KnownLoss{ID: xxhash.Sum64String(name) | 1, From: from, Until: until, Needed: 1})
}

func (p *Plan) add(group timeline.GroupID, name string, m *catalog.Manifest) {
	all := &p.gathered
	p.wallClock = max(p.wallClock, m.Receipt.Clock)
	all.Groups, all.Time = max(all.Groups, int(group)+1), max(all.Time, objstore.WrittenAt(m))
	if m.Cluster != nil {
		if reachOf(m) >= p.recent && (p.Portrait == nil || m.Cluster.Revision > p.Portrait.Revision) {
			p.Portrait = m.Cluster
		}
		all.Horizon, all.Revoked = max(all.Horizon, m.Cluster.Horizon), all.Revoked.With(m.Cluster.Revoked)
		// A group's log may have taken an edit that its leader's view lacked, and that number must not be given out again.
		all.Edits.Last = max(all.Edits.Last, m.Cluster.Edits.Last, m.LastEdit, m.Erased, m.Replaced)
		for _, s := range m.Segments {
			all.Edits.Last = max(all.Edits.Last, s.Erased)
		}
		keepLonger(&all.Settings, &m.Cluster.Settings)
		// Another group's manifest may be from after the points came back.
		all.AddLosses(group, m.LossesOf(group)...)
		if p.FromBackup || objstore.HoldsData(&m.Catalog) { // A group with no data may have stopped writing manifests.
			p.editEnded = append(p.editEnded, endedIn(&m.Cluster.Edits))
		}
	}
	p.erasedByAll = min(p.erasedByAll, m.Erased)
	for _, e := range m.Erasures.Terms() {
		p.erasing[e.Edit] = true
	}
	origin := &cluster.Origin{URL: p.url, Manifest: name, Sealed: max(m.Mirrored, m.Below), Early: m.MirroredOnTime()}
	p.lend(origin, p.url, name)
	p.addSegments(group, origin, m)
	until, onTimeUntil := origin.Sealed, origin.Early
	short := p.addCopies(group, origin, m)
	if !p.FromBackup {
		// No setting closes hot time: an import or a replace adds to any of it, and --max-age may have been raised since.
		p.CutOffs[group], p.LateUntil = m.Below, min(cmp.Or(p.LateUntil, math.MaxInt64), max(1, m.PostingsUntil()))
		short = min(short, m.SalvagedFrom())
	}
	p.addAnnexes(group, origin, m)
	// A manifest of format 1 has no horizon, and pledges let points pass one.
	all.Horizon = max(all.Horizon, origin.Sealed, origin.Early)
	for _, copied := range slices.Concat(m.AllCopies(), m.Stranded) {
		all.Horizon, p.OldestHot = max(all.Horizon, copied.To), min(p.OldestHot, max(copied.From, m.Below))
	}
	if objstore.HoldsData(&m.Catalog) || len(m.Stranded) > 0 {
		p.Until, p.OnTimeUntil, p.holders = min(p.Until, until, short), min(p.OnTimeUntil, onTimeUntil, short), append(p.holders, group)
	}
	p.Origins[group], p.Room[group] = origin, roomToOpen(m, origin)
}

// addSegments adds a manifest's segments to the plan. It declares no known loss for one that is missing: its reads fail until an operator puts it back.
func (p *Plan) addSegments(group timeline.GroupID, origin *cluster.Origin, m *catalog.Manifest) {
	sources, tables := lenders{}, catalog.FirstTables{}
	for _, s := range catalog.FilesOf(&m.Catalog) {
		err := p.unreachable[s.Source]
		if err == nil {
			err = sources.lacks(p.archive, p.held.folders[group], s)
		}
		if err == nil && s.Damaged { // It may have been put back since.
			err = inSource(s, (&objstore.Labour{Store: p.archive.Store}).Verify(s))
		}
		if err != nil && s.Source != "" && !errors.Is(err, objstore.ErrDamaged) {
			p.unreachable[s.Source] = err
		}
		switch {
		case err == nil:
		case s.Exchanges:
			p.Lacks = append(p.Lacks, "the exchanges must be imported again, since "+err.Error())
		case s.LabelVersion > 0:
			p.Lacks = append(p.Lacks, "the labels must be imported again, since "+err.Error())
		default:
			p.Lacks, p.Unreadable[group] = append(p.Lacks, err.Error()), append(p.Unreadable[group], point.Span{From: s.From, To: s.To})
		}
		if p.unreachable[s.Source] == nil {
			p.lend(origin, cmp.Or(s.Source, p.url), s.Name)
		}
		if s.Source != "" && !slices.Contains(p.Borrows, s.Source) {
			p.Borrows = append(p.Borrows, s.Source)
		}
		if s.LabelVersion == 0 {
			p.Oldest = min(p.Oldest, max(s.From, m.RetainedFrom))
			continue
		}
		if s.Source = cmp.Or(s.Source, p.url); s.Exchanges {
			tables.OfExchanges = s
		} else {
			tables.Segment = s
		}
		record, _ := json.Marshal(tables) // It came from JSON.
		p.Labels = map[timeline.GroupID]json.RawMessage{group: record}
	}
}

// addCopies adds a manifest's copies of blocks to the plan, and declares a known loss for each that is missing or overlaps another.
// It returns the start of the earliest such loss.
func (p *Plan) addCopies(group timeline.GroupID, origin *cluster.Origin, m *catalog.Manifest) (short int64) {
	short = math.MaxInt64
	lack := func(b catalog.Block, reason error) {
		short = min(short, max(b.From, m.Below))
		p.lack(group, origin.Manifest+b.Name, max(b.From, m.Below), b.To, reason)
	}
	for _, b := range m.Unmirrored() {
		lack(b, fmt.Errorf("the bucket had no copy yet of some points that group %d had got back in %s", group, b.Name))
	}
	// Of copies that may have the same points, the largest is taken.
	copies := slices.Concat(m.BlockCopies(), m.StrandedBlocks())
	slices.SortStableFunc(copies, func(a, b catalog.Copy) int { return cmp.Compare(b.Bytes, a.Bytes) })
	var taken []catalog.Copy
	for _, copied := range copies {
		err := p.held.folders[group].LacksCopy(copied)
		switch {
		case slices.ContainsFunc(taken, func(other catalog.Copy) bool { return other.Name == copied.Name }):
		case err != nil:
			lack(copied.Block, err)
		case slices.ContainsFunc(taken, func(other catalog.Copy) bool { return m.MayShare(copied, other) }):
			lack(copied.Block, fmt.Errorf("group %d had not finished taking back %s, which overlaps another block", group, copied.Object))
		default:
			taken = append(taken, copied)
			p.lend(origin, p.url, copied.Object)
			continue
		}
		origin.Without = append(origin.Without, copied.Object)
	}
	// The time of a stranded copy is closed, with that of any block which it would cut.
	slices.SortStableFunc(taken, func(a, b catalog.Copy) int { return cmp.Compare(a.From, b.From) })
	for _, copied := range taken {
		if slices.Contains(m.Stranded, copied) {
			origin.Reclaims, origin.Sealed = true, max(origin.Sealed, copied.To)
		} else if origin.Reclaims && copied.From < origin.Sealed {
			origin.Sealed = max(origin.Sealed, copied.To)
		}
	}
	return short
}

// addAnnexes has a group do without the copies of annexes that the bucket lacks, and declares their time as lost. If all that time
// is cold, only the change feed lacks their points, and the first instant of hot time stands for them.
func (p *Plan) addAnnexes(group timeline.GroupID, origin *cluster.Origin, m *catalog.Manifest) {
	for _, copied := range slices.Concat(m.OwnCopies(), m.Stranded) {
		if !catalog.IsAnnex(copied.Name) {
			continue
		}
		if err := p.held.folders[group].LacksCopy(copied); err != nil {
			p.lack(group, origin.Manifest+copied.Name, max(copied.From, m.Below), max(copied.To, m.Below+1), err)
			origin.Without = append(origin.Without, copied.Object)
		} else {
			p.lend(origin, p.url, copied.Object)
		}
	}
}

func (p *Plan) finish() error {
	switch {
	case len(p.Origins) == 0 && len(p.Lacks) > 0:
		return errors.New(p.Lacks[0])
	case len(p.Origins) == 0:
		return errNoData
	case p.Portrait == nil:
		return errors.New("the first release wrote these manifests, and they lack the timeline")
	}
	all, source := &p.gathered, p.Portrait
	p.LacksRevocations = source.Horizon == 0
	source.Groups, source.Time, source.Horizon, source.Revoked = max(source.Groups, all.Groups), all.Time, all.Horizon, all.Revoked
	source.Edits.Last = all.Edits.Last
	for group, losses := range all.Losses {
		source.AddLosses(group, losses...)
	}
	p.Oldest, p.Lacks = min(p.Oldest, p.OldestHot), slices.Compact(p.Lacks)
	var err error
	if !p.FromBackup {
		err = p.findUnknown()
	}
	if p.FromBackup || len(p.holders) == 0 {
		p.OnTimeUntil = p.Until
	}
	if err = cmp.Or(err, p.judgeEdits()); p.FromBackup {
		p.judgeDeletes()
		keepLonger(&source.Settings, &all.Settings)
	}
	return cmp.Or(err, p.judgeShelf())
}

// findUnknown finds the groups that Until does not cover, and the time from which each group may lack points.
func (p *Plan) findUnknown() error {
	if len(p.holders) == 0 {
		// All the sealed data had expired, and nothing is known of the time since the last manifests.
		for _, origin := range p.Origins {
			p.Until = min(p.Until, origin.Sealed)
		}
	}
	line, err := p.Portrait.Timeline()
	if err != nil {
		return err
	}
	// Backdated time has only imported points, and a manifest has named each of those before it was acknowledged.
	retained := max(p.Until-int64(p.Portrait.Settings.ColdRetention), line.Backdating().Until)
	copiedUntil := p.CutOffs
	p.CutOffs = map[timeline.GroupID]int64{}
	for _, partition := range line.Partitions() {
		if from := max(copiedUntil[partition.Group], retained); partition.Until > from {
			p.CutOffs[partition.Group] = from
		}
		known := slices.Contains(p.holders, partition.Group) || slices.Contains(p.Unknown, partition.Group)
		if !known && partition.From < p.Until && partition.Until > retained {
			p.Unknown = append(p.Unknown, partition.Group)
		} else if !known && partition.From >= p.Until {
			p.OnTimeUntil = min(p.OnTimeUntil, partition.From)
		}
	}
	slices.Sort(p.Unknown)
	return nil
}

// Silence returns how long to watch the source for another manifest, which its cluster would write if it were running. It is 0 for a
// backup, and for a source that has long been silent by both its stores' clocks and cluster time. Neither is enough alone, since clocks
// differ and cluster time stands still without control.
func (p *Plan) Silence(now int64) time.Duration {
	settings := &p.Portrait.Settings
	if p.FromBackup || time.Duration(now-max(p.Portrait.Time, p.wallClock)) > objstore.RivalWait(settings) {
		return 0
	}
	const slack = 2 * time.Second
	return objstore.ManifestPeriod(settings)*5/4 + slack
}

// ErrSourceRuns refuses a restore from the bucket of a cluster that would delete what the restored one has yet to copy.
var ErrSourceRuns = errors.New("a cluster is still running on that bucket, and would delete what the restore needs; stop it, or restore a backup")

// CheckStill returns ErrSourceRuns if a cluster's own bucket has got a manifest since the plan was made.
func (t *Archive) CheckStill(p *Plan) error {
	if p.FromBackup {
		return nil
	}
	for _, group := range p.held.groups() {
		manifests, err := t.ListManifests(objstore.Folder(p.held.clusterID, group))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(manifests, func(o objstore.Object) bool { return !slices.Contains(p.held.folders[group].Manifests, o) }) {
			return ErrSourceRuns
		}
	}
	return nil
}

// keepLonger raises some retentions to others. The manifests of one source may differ in them, and none may expire what another holds.
func keepLonger(s, other *cluster.Settings) {
	s.HotRetention, s.ColdRetention = max(s.HotRetention, other.HotRetention), max(s.ColdRetention, other.ColdRetention)
}
