package cluster

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Portrait is what a bucket keeps of a view: enough to form another cluster that reads the same files.
type Portrait struct {
	Revision uint64            `json:"revision"`
	Settings Settings          `json:"settings"`
	Past     *timeline.Past    `json:"past,omitempty"`
	Schemes  []timeline.Scheme `json:"schemes"`
	// Groups counts the groups, control's among them.
	Groups int                              `json:"groups"`
	Losses map[timeline.GroupID][]KnownLoss `json:"gaps,omitempty"`
	// A portrait of cluster format 1 lacks the rest. Time is the view's Clock.Now. No scheme of a restored cluster may take
	// effect below Horizon.
	Time    int64       `json:"time,omitempty"`
	Horizon int64       `json:"horizon,omitempty"`
	Revoked Revocations `json:"revoked,omitempty"`
	Edits   Edits       `json:"edits,omitzero"`
	// Orders is the view's Orders.Count.
	Orders uint64 `json:"orders,omitempty"`
	// Slot is the last of the record of orders that control had dealt with.
	Slot uint64 `json:"slot,omitempty"`
}

// Portrait returns the portrait of a formed cluster.
func (v *View) Portrait() *Portrait {
	p := &Portrait{
		Revision: v.Revision, Settings: v.Settings, Schemes: v.Timeline.Schemes(), Groups: len(v.Groups),
		Time: v.Clock.Now(), Horizon: v.Clock.Horizon, Revoked: v.Revoked, Edits: v.Edits, Orders: v.Orders.Count, Slot: v.Record.Last,
	}
	p.Edits.Last = v.SpentEdits()
	if past := v.Timeline.Past(); past.Version > 0 {
		p.Past = past
	}
	for _, g := range v.Groups {
		p.AddLosses(g.ID, g.Losses...)
		if g.RebuiltAt != 0 {
			p.addReach(v, g)
		}
	}
	return p
}

// addReach copies the known losses of a rebuilt group to the groups that have taken over its
// meters, for the time that reads report as lost. A restored group could not work that out, since
// it does not know when its source was rebuilt.
func (p *Portrait) addReach(v *View, g Group) {
	for _, loss := range g.Losses {
		g.Losses = []KnownLoss{loss}
		for _, span := range v.LostBy(&g, point.Selector{To: timeline.Open}) {
			for _, other := range v.Timeline.Touching(point.Selector{Keys: span.Keys, From: max(span.From, g.RebuiltAt), To: span.Until}) {
				if other.Group != g.ID {
					p.AddLosses(other.Group, KnownLoss{ID: loss.ID, From: max(other.From, span.From), Until: span.Until, Needed: 1})
				}
			}
		}
	}
}

// AddLosses adds the known losses that the portrait lacks, and widens those that
// it has.
func (p *Portrait) AddLosses(group timeline.GroupID, losses ...KnownLoss) {
	for _, loss := range losses {
		if p.Losses == nil {
			p.Losses = map[timeline.GroupID][]KnownLoss{}
		}
		known := slices.Clone(p.Losses[group])
		if i := slices.IndexFunc(known, func(other KnownLoss) bool { return other.ID == loss.ID }); i >= 0 {
			known[i].From, known[i].Until = min(known[i].From, loss.From), max(known[i].Until, loss.Until)
		} else {
			known = append(known, loss)
		}
		p.Losses[group] = known
	}
}

// Timeline returns the timeline that the portrait records.
func (p *Portrait) Timeline() (*timeline.Timeline, error) {
	line := &timeline.Timeline{}
	if p.Past != nil {
		line = timeline.Restore(p.Past)
	}
	return line.Append(p.Schemes...)
}

// With returns the union of two sets of revocations.
func (r Revocations) With(other Revocations) Revocations {
	all := Revocations{}
	maps.Copy(all, r)
	for host, before := range other {
		all[host] = max(all[host], before)
	}
	return all
}

// Origin is where the replicas of a restored group take their first state from.
type Origin struct {
	URL      string `json:"url"`
	Manifest string `json:"manifest"`
	// Sealed is the time below which the manifest's blocks are closed. The group takes them up to Early, if that is later.
	Sealed int64 `json:"sealed"`
	Early  int64 `json:"early,omitempty"`
	// The group also takes the manifest's stranded copies if Reclaims is set. It never takes the
	// objects listed in Without.
	Reclaims bool     `json:"reclaims,omitempty"`
	Without  []string `json:"without,omitempty"`
	// Lenders are the folders that the group reads from, and so has a loan of.
	Lenders []Lender `json:"lenders,omitempty"`
}

// Lender is a folder of a bucket from which a restored group reads. The group
// leaves a loan there: a note that keeps the folder's objects from being
// deleted.
type Lender struct {
	URL    string `json:"url"`
	Folder string `json:"folder"`
}

// Loans is the stage that a restored group has reached in ending its loans. In a report it is what
// one replica can tell.
type Loans uint32

// The stages of a group's loans.
const (
	// NoLoans is the stage of a group that has none, and the report of a replica that can tell nothing.
	NoLoans Loans = iota
	// LoansNeeded lasts while some replica may read from a lender.
	LoansNeeded
	// LoansUnneeded means that all replicas have their own copies, so that the leader is to release the loans.
	LoansUnneeded
	// LoansReleased means that the leader has released them.
	LoansReleased
)

// Beginning says how far a cluster that is to be restored has come in forming.
type Beginning struct {
	Cluster string `json:"cluster"`
	// HasGroups is set once an init or a restore has made groups of stores. A restore writes its loans
	// before that.
	HasGroups bool `json:"has_groups"`
}

// Restore makes an InitRequest form the cluster from a bucket, with the timeline and the groups of another.
type Restore struct {
	Portrait *Portrait `json:"portrait"`
	// Origins lacks the groups that begin empty.
	Origins map[timeline.GroupID]*Origin `json:"origins"`
	// Labels has, for the group that keeps labels, the catalog's record of their file in the source.
	Labels map[timeline.GroupID]json.RawMessage `json:"labels,omitempty"`
	// CutOffs has, for a restore from a cluster's own bucket, the time from which each group may lack points that had not
	// reached the bucket. All from then until the new cluster forms is declared as a known loss.
	CutOffs map[timeline.GroupID]int64 `json:"cut_offs,omitempty"`
	// Room has the bytes of disk that each replica of a group needs to load and seal its newest points. Its other blocks can stay in
	// the source while there is no room for them.
	Room map[timeline.GroupID]int64 `json:"room,omitempty"`
	// A timeline may be far larger than a request, so it is left out of the Portrait. Each request but
	// the last carries a Piece of it, and every request names the whole timeline by Version and Hash.
	Piece   *Piece           `json:"piece,omitempty"`
	Version timeline.Version `json:"version"`
	Hash    uint64           `json:"hash,string"`
	// Time is the command's own clock, by which it has told the operator what will expire. Cluster time starts no later.
	Time int64 `json:"time,omitempty"`
	// Format is the newest that the command knows. All of the source passes through it, and it drops what a later format has added.
	Format Format `json:"format,omitempty"`
}

// CheckPrograms returns an error unless the command and all the nodes know the newest format, which may be the source's.
func (r *Restore) CheckPrograms(view *View) error {
	if r.Format < NewestFormat {
		return rpc.Errorf(rpc.Conflict, "the command is of an earlier release, which would not restore all; upgrade it")
	}
	var older []string
	for _, n := range view.Nodes {
		if n.Format < r.Format && !n.Retiring {
			older = append(older, n.Name)
		}
	}
	if len(older) > 0 {
		return rpc.Errorf(rpc.Conflict, "an earlier release than the command's may not read all of the source, so upgrade %s, and run the command again", Named("node", older))
	}
	return nil
}

// Piece continues a timeline.
type Piece struct {
	// Past takes the place of the folded schemes, if those are not known in full.
	Past    *timeline.Past    `json:"past,omitempty"`
	Schemes []timeline.Scheme `json:"schemes,omitempty"`
	// Folded is the last scheme that is to be folded.
	Folded timeline.Version `json:"folded,omitempty"`
}

// pieceBytes is about the most that a Piece of several schemes holds.
const pieceBytes = 2 << 20

// Steps returns the requests that make a restore whose Portrait has the timeline. folded are all the schemes of its past, or none.
func (r *Restore) Steps(folded []timeline.Scheme) ([]*Restore, error) {
	line, err := r.Portrait.Timeline()
	if err != nil {
		return nil, err
	}
	bare := *r.Portrait
	bare.Past, bare.Schemes = nil, nil
	var steps []*Restore
	add := func(piece *Piece) {
		steps = append(steps, &Restore{
			Portrait: &bare, Origins: r.Origins, Labels: r.Labels, CutOffs: r.CutOffs, Room: r.Room,
			Piece: piece, Version: line.Version(), Hash: line.Hash(), Format: NewestFormat,
		})
	}
	if len(folded) == 0 && r.Portrait.Past != nil {
		add(&Piece{Past: r.Portrait.Past})
	}
	for rest := slices.Concat(folded, line.Schemes()); len(rest) > 0; {
		count, size := 1, rest[0].Bytes()
		for ; count < min(len(rest), timeline.FoldStep) && size+rest[count].Bytes() <= pieceBytes; count++ {
			size += rest[count].Bytes()
		}
		add(&Piece{Schemes: rest[:count], Folded: line.Past().Version})
		rest = rest[count:]
	}
	add(nil)
	return steps, nil
}

// History is one of several histories that a rebuilt group has found in the cold store. An operator
// has to choose between them.
type History struct {
	// ID is the stamp of its last manifest, which was Written at a Site.
	ID      string `json:"id"`
	Written int64  `json:"written"`
	Site    uint64 `json:"site,string"`
	// Points counts the history's points in the cold store.
	Points int64 `json:"points"`
}

// NoHistory is the choice of a group that is to take up none of them.
const NoHistory = "none"

// Histories lists the histories of each group that waits for an operator's choice.
type Histories struct {
	Groups map[timeline.GroupID][]History `json:"groups"`
}

// HistoryChoice has, for some of those groups, the id of a History or NoHistory.
type HistoryChoice struct {
	Take map[timeline.GroupID]string `json:"take,omitempty"`
}
