package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A cluster's own bucket may hold several histories: its own, those of drills, and those that its disks have forgotten. A restore or a
// check follows one of them, which must be the same in every folder.

// head is the manifest by which a folder is restored or checked, with the doubts about that choice.
type head struct {
	tip
	// damaged describes the manifests that could not be read, and may be later. ambiguity is set if another history could equally be the
	// right one.
	damaged   []string
	ambiguity error
	// orphaned is set if the folder has only another history's manifests, and those show that the chosen history had unexpired points here
	// too.
	orphaned bool
}

// descent describes the history that is to be restored or checked, as all the folders of the bucket together show it.
type descent struct {
	// asOf is the time by which the operator says that it ended, or math.MaxInt64.
	asOf       int64
	rivalSites []uint64
	// heir is the site that the operator has chosen, or else the bucket's home. Only there is a history that went on from another site's
	// known to be no drill.
	heir uint64
	// last is the outline of the history's last manifest, or nil.
	last *catalog.Manifest
	// storedAt has, for each site, the sites at which its groups stored their last points.
	storedAt map[uint64][]uint64
	// A manifest whose reach is below recent is from long before the history's end. groups is how many groups the cluster had at that end.
	recent   int64
	groups   int
	moves    uint64 // how often the history has changed its site
	retained int64  // the time below which its points had expired
}

// disowns reports whether a manifest belongs to some other history.
func (l *descent) disowns(group timeline.GroupID, m *catalog.Manifest) bool {
	return slices.Contains(l.rivalSites, m.Receipt.Site) || reachOf(m) < l.recent && int(group) >= l.groups
}

// doubtsSiteOf reports whether a manifest is from another site than the history ended at, and not known to be from its own past.
func (l *descent) doubtsSiteOf(m *catalog.Manifest) bool {
	return l.last != nil && m.Receipt.Site != l.last.Receipt.Site && (l.last.Receipt.Site != l.heir || m.Receipt.Moves >= l.moves)
}

// reachOf returns when a manifest was written, or its horizon if that is later. So it does not fall when the clocks are put back.
func reachOf(m *catalog.Manifest) int64 {
	if m.Cluster == nil {
		return m.Written
	}
	return max(objstore.WrittenAt(m), m.Cluster.Horizon)
}

// quietOf returns the time without a manifest after which a cluster has surely stopped.
func quietOf(m *catalog.Manifest) int64 {
	if m.Cluster == nil {
		return 0
	}
	return int64(objstore.QuietPeriods * objstore.ManifestPeriod(&m.Cluster.Settings))
}

// outranks reports whether the history h is beyond doubt the one to restore, and not the other. The other must have ended long before. It
// must also have stored nothing of its own, unless the operator has chosen between the two.
func (l *descent) outranks(h, other *tip) bool {
	own, theirs := h.Receipt, other.Receipt
	if !endedBefore(other, h) {
		return false
	}
	if own.Site == theirs.Site {
		return l.asOf != math.MaxInt64 || hasPointsOf(own, theirs)
	}
	// A copy at another site that has stored points may be the cluster, after it moved.
	return own.Moves < theirs.Moves && !slices.ContainsFunc(l.storedAt[theirs.Site], func(site uint64) bool { return site != own.Site })
}

// endedBefore reports whether one history had surely stopped while another still ran.
func endedBefore(first, second *tip) bool {
	return objstore.WrittenAt(second.Manifest)-objstore.WrittenAt(first.Manifest) >= quietOf(second.Manifest)
}

// choosesBy returns a time that selects a history in every folder. Its other groups may have written a little later.
func (h *tip) choosesBy() int64 {
	return objstore.WrittenAt(h.Manifest) + quietOf(h.Manifest)/4
}

// ambiguityWith returns the error that tells an operator how to choose between a tip and one that was written no later.
func (h *tip) ambiguityWith(other *tip) error {
	until, otherUntil := instant(objstore.WrittenAt(h.Manifest)), instant(objstore.WrittenAt(other.Manifest))
	switch {
	case h.Receipt.Site != other.Receipt.Site:
		return &ChoiceError{text: fmt.Sprintf("two copies of the cluster wrote to the bucket, at site %d until %s and at site %d until %s; "+
			"choose one with --site, where 0 is the site at which the cluster was formed", h.Receipt.Site, until, other.Receipt.Site, otherUntil)}
	case endedBefore(other, h):
		return &ChoiceError{AsOf: []int64{h.choosesBy(), other.choosesBy()}, text: fmt.Sprintf(
			"the bucket has two histories from the same addresses, as after a drill or a rollback, which ended at %s and at %s; "+
				"choose the first with --as-of %s, or the second with --as-of %s", until, otherUntil, instant(h.choosesBy()), instant(other.choosesBy()))}
	}
	return &ChoiceError{text: fmt.Sprintf("two copies of the cluster wrote to the bucket until the end, up to %s and %s; "+
		"remove the manifests of the one that is not wanted", h.Name, other.Name)}
}

// headOf returns the head by which a group's folder is restored or checked. It has no Manifest if there is none.
func (t *Archive) headOf(line *descent, group timeline.GroupID, manifests []objstore.Object) (last head, _ error) {
	disowned := func(m *catalog.Manifest) bool {
		sharedUntil := m.InheritedUntil
		if m.Receipt.Moves < line.moves {
			sharedUntil = m.PointsUntil()
		}
		last.orphaned = last.orphaned || int(group) < line.groups && sharedUntil > line.retained
		return line.disowns(group, m)
	}
	late := func(h tip) bool { return objstore.WrittenAt(h.Manifest) > line.asOf }
	heads, damaged, err := t.tipsOf(manifests, line.heir, disowned)
	later := slices.DeleteFunc(slices.Clone(heads), func(h tip) bool { return !late(h) })
	if heads = slices.DeleteFunc(heads, late); len(heads) == 0 && len(later) > 0 {
		// The later history went on from the chosen one's last manifest in this folder.
		heads, damaged, err = t.tipsOf(manifests, line.heir, func(m *catalog.Manifest) bool { return late(tip{Manifest: m}) || disowned(m) })
		last.orphaned, later = last.orphaned || int(group) < line.groups, nil
	}
	if len(heads) > 0 {
		last.tip, last.orphaned = heads[0], false
		if line.doubtsSiteOf(last.Manifest) {
			last.ambiguity = (&tip{Manifest: line.last}).ambiguityWith(&last.tip)
		}
		if i := slices.IndexFunc(heads[1:], func(other tip) bool { return !line.outranks(&last.tip, &other) }); i >= 0 {
			last.ambiguity = last.ambiguityWith(&heads[1+i])
		}
		if i := slices.IndexFunc(later, func(other tip) bool { return !endedBefore(&last.tip, &other) }); i >= 0 {
			last.ambiguity = later[i].ambiguityWith(&last.tip)
		}
	}
	last.damaged = damaged
	return last, err
}

// descentOf chooses the history that was written last by a time, at the Archive's Site if that is set. Another site counts as a rival's
// if the chosen history outranks it in some folder.
func (t *Archive) descentOf(h *holdings, asOf int64) (*descent, error) {
	heir, err := objstore.Home(t.Bucket, h.clusterID)
	if err != nil {
		return nil, err
	}
	line := &descent{asOf: asOf, heir: *cmp.Or(t.Site, &heir), storedAt: map[uint64][]uint64{}}
	folders, err := t.outlinesOf(h, line.heir)
	if err != nil {
		return nil, err
	}
	for _, h := range slices.Concat(folders...) {
		if r := h.Receipt; r.LastAck.Index != 0 {
			line.storedAt[r.Site] = append(line.storedAt[r.Site], r.StoredAt)
		}
	}
	last := t.lastOf(folders, asOf)
	switch {
	case last == nil && asOf != math.MaxInt64:
		return nil, errors.New("no history in the bucket had ended by that time; a cluster's own bucket holds only the last state of each")
	case last == nil && t.Site != nil:
		return nil, fmt.Errorf("no copy of the cluster ran until its end at site %d", *t.Site)
	case last == nil || last.Cluster == nil:
		return line, nil
	}
	line.last, line.recent, line.groups, line.moves = last, reachOf(last)-quietOf(last), last.Cluster.Groups, last.Receipt.Moves
	line.retained = max(last.RetainedFrom, last.Written-int64(last.Cluster.Settings.ColdRetention))
	for _, heads := range folders {
		own := slices.IndexFunc(heads, func(h tip) bool { return h.Receipt.Site == last.Receipt.Site })
		for _, other := range heads {
			// A folder with nothing of this site is judged by the last manifest of all, unless it may be from before the cluster moved.
			ours := &tip{Manifest: last}
			if own >= 0 {
				ours = &heads[own]
			} else if other.Receipt.Moves < line.moves {
				continue
			}
			if site := other.Receipt.Site; site != last.Receipt.Site && !slices.Contains(line.rivalSites, site) && (t.Site != nil || line.outranks(ours, &other)) {
				line.rivalSites = append(line.rivalSites, site)
			}
		}
	}
	return line, nil
}

// outlinesOf returns the outlines of each folder's tips.
func (t *Archive) outlinesOf(h *holdings, heir uint64) (folders [][]tip, _ error) {
	for _, group := range h.groups() {
		heads, _, err := t.tipsOf(h.folders[group].Manifests, heir, func(*catalog.Manifest) bool { return false })
		if err != nil {
			return nil, err
		}
		for i := range heads {
			heads[i].Manifest = outlineOf(heads[i].Manifest)
		}
		folders = append(folders, heads)
	}
	return folders, nil
}

// lastOf returns the tip that was written last by a time, or nil. If any tip is later than that time, only folders with several tips
// count. The single tip of another folder may be that of an idle group whose history went on.
func (t *Archive) lastOf(folders [][]tip, asOf int64) (last *catalog.Manifest) {
	anyLater := slices.ContainsFunc(slices.Concat(folders...), func(h tip) bool { return objstore.WrittenAt(h.Manifest) > asOf })
	for _, heads := range folders {
		for _, h := range heads {
			at := objstore.WrittenAt(h.Manifest)
			if at <= asOf && (!anyLater || len(heads) > 1) && (t.Site == nil || *t.Site == h.Receipt.Site) && (last == nil || at > objstore.WrittenAt(last)) {
				last = h.Manifest
			}
		}
	}
	return last
}

// outlineOf returns a manifest without its files and its timeline, which are too large to keep for every folder.
func outlineOf(m *catalog.Manifest) *catalog.Manifest {
	outline := &catalog.Manifest{Catalog: catalog.Catalog{RetainedFrom: m.RetainedFrom, Written: m.Written, Receipt: m.Receipt}}
	if c := m.Cluster; c != nil {
		outline.Cluster = &cluster.Portrait{Settings: c.Settings, Groups: c.Groups, Time: c.Time, Horizon: c.Horizon}
	}
	return outline
}

// tip is the last sound manifest of one history in a folder.
type tip struct {
	Name string
	*catalog.Manifest
}

// tipsOf returns the tip of each history in a folder, the one that was written last first. It passes over manifests that are disowned.
// A history ends where a copy at another site went on from it, unless that site is the heir.
func (t *Archive) tipsOf(manifests []objstore.Object, heir uint64, disowned func(*catalog.Manifest) bool) (heads []tip, damaged []string, _ error) {
	var strangers []uint64 // the writers of disowned manifests
	for _, o := range slices.Backward(manifests) {
		continues := func(h tip) bool { return h.Committed(o.Stamp) && (o.Revision >= h.Inherited || h.Receipt.Site == heir) }
		if o.Writer != 0 && slices.Contains(strangers, o.Writer) || slices.ContainsFunc(heads, continues) {
			continue
		}
		switch m, err := t.ReadWithTimeline(o); {
		case errors.Is(err, objstore.ErrDamaged):
			damaged = append(damaged, err.Error())
		case err != nil:
			return nil, nil, err
		case disowned(m):
			strangers = append(strangers, o.Writer)
		case len(heads) > 0 && objstore.WrittenAt(m) > objstore.WrittenAt(heads[0].Manifest):
			heads = slices.Insert(heads, 0, tip{Name: o.Name, Manifest: m})
		default:
			heads = append(heads, tip{Name: o.Name, Manifest: m})
		}
	}
	return heads, damaged, nil
}
