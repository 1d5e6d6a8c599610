// Package cluster defines what control publishes and what nodes tell it: the view, with its settings,
// members, timeline and horizon, and the reports and requests. It has no clock and does no I/O.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// View is an immutable copy of control's state. An old one is incomplete, but never wrong.
type View struct {
	Cluster     string // drawn at random when the cluster forms; empty until this node has heard of it
	Incarnation Incarnation
	Format      Format
	Revision    uint64 // rises with every change but the Clock's
	Settings    Settings
	Tokens      []Token
	Revoked     Revocations
	Bucket      BucketState
	Nodes       []Node  // in order of name
	Groups      []Group // group n is at index n
	Timeline    *timeline.Timeline
	Edits       Edits
	Orders      Orders
	Record      Record
	Lulls       Lulls
	Backups     []BackupLock // oldest first
	Clock       Clock
	// Present is set in a view that control has just confirmed. It is a time that live
	// points had not passed then. The Clock cannot give that bound, since it stands still
	// through an outage.
	Present int64
	// FormerColdURL is where the bucket was before it last moved.
	FormerColdURL string
	// BucketNonce is the nonce of the bucket's mark. It is 0 if an earlier release set the
	// bucket up.
	BucketNonce uint64
	// Bequests are this node's own, oldest first.
	Bequests []Bequest

	extension *extension // this node's own, and nil unless control has fallen silent
}

// EmptyView returns the view of a node that has heard nothing yet.
func EmptyView() *View {
	return &View{Format: BaseFormat, Settings: DefaultSettings(), Timeline: &timeline.Timeline{}}
}

// Formed reports whether the cluster has its first scheme.
func (v *View) Formed() bool { return v.Timeline.Version() > 0 }

// Node returns the record of the named node, or nil.
func (v *View) Node(name string) *Node {
	if i, found := searchNodes(v.Nodes, name); found {
		return &v.Nodes[i]
	}
	return nil
}

func searchNodes(nodes []Node, name string) (int, bool) {
	return slices.BinarySearchFunc(nodes, name, func(n Node, name string) int { return strings.Compare(n.Name, name) })
}

// Routers returns the routers that are not retiring, up or down, in order of name.
func (v *View) Routers() (routers []*Node) {
	for i := range v.Nodes {
		if node := &v.Nodes[i]; node.Has(Router) && !node.Retiring {
			routers = append(routers, node)
		}
	}
	return routers
}

// Front returns the groups that have current partitions, and so take the live points.
func (v *View) Front() map[timeline.GroupID]bool {
	groups := map[timeline.GroupID]bool{}
	for _, p := range v.Timeline.Current() {
		groups[p.Group] = true
	}
	return groups
}

// FrontStores returns the names of the stores of those groups, in order.
func (v *View) FrontStores() []string {
	stores := []string{}
	for id := range v.Front() {
		for _, m := range v.Groups[id].Staying() {
			stores = append(stores, m.Node)
		}
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

// Intact reports whether the member's node still has the disk that the member lives on.
func (v *View) Intact(m Member) bool { return v.Node(m.Node).Disk == m.Disk }

// Newest returns the bound above which a point is from the future. Only a view that control confirmed after
// the point arrived may refuse by it.
func (v *View) Newest() int64 {
	return max(v.Present, v.Clock.Now()) + int64(v.Settings.Pulse()+v.Settings.FutureLimit())
}

// RetainedFrom returns the time below which reads have no points. Nothing expires in a cluster with no cold store.
func (v *View) RetainedFrom() int64 {
	if v.Settings.ColdURL == "" {
		return 0
	}
	return max(0, point.AlignDown(v.Clock.Aged-int64(v.Settings.ColdRetention), int64(v.Settings.ColdBucket)))
}

// Incarnation rises each time that control's state is rebuilt from the nodes' views, which may lack
// the old control's last changes. Its low bits are random, so that two rebuildings differ.
type Incarnation uint64

// Next returns the incarnation after i.
func (i Incarnation) Next(random uint64) Incarnation { return (i>>32+1)<<32 | Incarnation(random>>32) }

// Position says how much of the view a node holds.
type Position struct {
	Cluster     string
	Revision    uint64
	Version     timeline.Version
	Incarnation Incarnation `json:",omitempty"`
}

// Position returns how much v holds.
func (v *View) Position() Position {
	return Position{v.Cluster, v.Revision, v.Timeline.Version(), v.Incarnation}
}

// Update carries what a view has beyond some Position.
type Update struct {
	Since       Position
	Incarnation Incarnation `json:",omitempty"`
	Format      Format      `json:",omitempty"`
	Cluster     string
	Revision    uint64
	Clock       Clock
	Settings    *Settings         `json:",omitempty"`
	Tokens      []Token           `json:",omitempty"`
	Revoked     Revocations       `json:",omitempty"`
	Bucket      BucketState       `json:",omitempty"`
	Nodes       []Node            `json:",omitempty"`
	Groups      []Group           `json:",omitempty"`
	Schemes     []timeline.Scheme `json:",omitempty"`
	Edits       Edits             `json:",omitzero"`
	Orders      Orders            `json:",omitzero"`
	Record      Record            `json:",omitzero"`
	Lulls       Lulls             `json:",omitempty"`
	Backups     []BackupLock      `json:",omitempty"`
	// Folded is the last folded scheme. Past is set for a holder that lacks some of those.
	Folded timeline.Version `json:",omitempty"`
	Past   *timeline.Past   `json:",omitempty"`
	// FormerColdURL and BucketNonce are empty in an update that leaves them as they are.
	FormerColdURL string `json:",omitempty"`
	BucketNonce   uint64 `json:",omitempty"`
	// Bequests is set only in the first record of a node's view file.
	Bequests []Bequest `json:",omitempty"`
}

// Since returns the update that brings a holder of have up to v.
func (v *View) Since(have Position) *Update {
	if have.Incarnation != v.Incarnation {
		have.Revision = 0 // its revisions count another history, so it needs every record
	}
	u := &Update{Since: have, Incarnation: v.Incarnation, Format: v.Format, Cluster: v.Cluster, Revision: v.Revision, Clock: v.Clock, Folded: v.Timeline.Past().Version}
	if have.Revision >= v.Revision {
		return u
	}
	u.Settings, u.Tokens, u.Revoked, u.Bucket, u.FormerColdURL = &v.Settings, v.Tokens, v.Revoked, v.Bucket, v.FormerColdURL
	u.BucketNonce, u.Edits, u.Backups = v.BucketNonce, v.Edits.since(have.Revision), v.Backups
	u.Orders = v.Orders.since(have.Revision)
	u.Record = v.Record
	u.Schemes, u.Lulls = v.Timeline.After(have.Version), v.Lulls.since(have.Revision)
	if have.Version < u.Folded {
		u.Past = v.Timeline.Past()
	}
	for _, n := range v.Nodes {
		if n.Revision > have.Revision {
			u.Nodes = append(u.Nodes, n)
		}
	}
	for _, g := range v.Groups {
		if g.Revision > have.Revision {
			u.Groups = append(u.Groups, g)
		}
	}
	return u
}

// The reasons for which two views cannot be joined.
var (
	ErrForeign = errors.New("the nodes belong to different clusters")
	ErrForked  = errors.New("the two views hold different histories")
	// ErrSuperseded is ErrForked where the other history is the one that counts.
	ErrSuperseded = errors.New("control has gone on from a state that lacks part of the history that this node holds; keep its folder, and look up `forked` under Troubleshooting in the manual")
)

// With returns v brought up to date by u, or v itself if u has nothing new.
func (v *View) With(u *Update) (*View, error) {
	switch {
	case v.Cluster != "" && u.Cluster != "" && u.Cluster != v.Cluster:
		return nil, ErrForeign
	case u.Format > NewestFormat:
		return nil, ErrTooOld
	case u.Incarnation < v.Incarnation || v.Cluster == "" && v.hasLeft(u):
		return v, nil
	case u.Incarnation > v.Incarnation && v.Cluster != "":
		return v.withIncarnation(u)
	case u.Revision < v.Revision:
		return v, nil
	case u.Revision == v.Revision:
		return v.WithClock(u.Clock), nil
	}
	return v.withRevision(u)
}

// withIncarnation takes the view of a rebuilt control, if that holds all that this node may have acted on.
func (v *View) withIncarnation(u *Update) (*View, error) {
	whole := u.Since.Revision == 0
	if u.Revision <= v.Revision || whole && len(u.Groups) < len(v.Groups) {
		return nil, ErrSuperseded
	}
	base := *v
	base.Bequests = v.Bequeath()
	if whole {
		base.Nodes, base.Groups, base.Edits, base.Orders, base.Lulls = nil, nil, Edits{}, Orders{}, nil
	}
	next, err := base.withRevision(u)
	if errors.Is(err, ErrForked) {
		return nil, ErrSuperseded
	}
	return next, err
}

func (v *View) withRevision(u *Update) (*View, error) {
	if u.Since.Revision > v.Revision || u.Since.Version > v.Timeline.Version() || u.Settings == nil {
		return nil, fmt.Errorf("an update from revision %d does not continue revision %d", u.Since.Revision, v.Revision)
	}
	line, err := u.continueTimeline(v.Timeline)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrForked, err)
	}
	if added := line.After(v.Timeline.Version()); len(added) > 0 && added[0].Effective < v.Clock.Horizon {
		return nil, fmt.Errorf("%w: scheme %d takes effect below this node's horizon", ErrForked, added[0].Version)
	}
	next := &View{
		Incarnation: u.Incarnation, Format: max(u.Format, BaseFormat),
		Cluster: u.Cluster, Revision: u.Revision, Settings: *u.Settings, Tokens: u.Tokens, Revoked: u.Revoked, Timeline: line, Clock: u.Clock,
		Nodes: slices.Clone(v.Nodes), Groups: slices.Clone(v.Groups), Bucket: max(v.Bucket, u.Bucket),
		FormerColdURL: cmp.Or(u.FormerColdURL, v.FormerColdURL), BucketNonce: cmp.Or(u.BucketNonce, v.BucketNonce),
		Edits: v.Edits.With(u.Edits), Orders: v.Orders.With(u.Orders), Lulls: v.Lulls.with(u.Lulls), Backups: u.Backups, Record: u.Record,
	}
	next.Settings.Series = next.Settings.upgraded()
	for _, n := range u.Nodes {
		if i, found := searchNodes(next.Nodes, n.Name); found {
			next.Nodes[i] = n
		} else {
			next.Nodes = slices.Insert(next.Nodes, i, n)
		}
	}
	for _, g := range u.Groups {
		switch id := int(g.ID); {
		case id < len(next.Groups):
			next.Groups[id] = g
		case id == len(next.Groups):
			next.Groups = append(next.Groups, g)
		default:
			return nil, fmt.Errorf("group %d does not take the next free id", id)
		}
	}
	next.Bequests = next.stillWanted(slices.Concat(v.Bequests, u.Bequests))
	return next.WithClock(v.Clock), nil
}

func (u *Update) continueTimeline(line *timeline.Timeline) (*timeline.Timeline, error) {
	if u.Past != nil && line.Version() < u.Past.Version {
		line = timeline.Restore(u.Past)
	}
	known := 0
	for known < len(u.Schemes) && u.Schemes[known].Version <= line.Version() {
		known++
	}
	line, err := line.Append(u.Schemes[known:]...)
	for err == nil && line.Past().Version < u.Folded && len(line.Schemes()) > timeline.FoldStep {
		line, _, err = line.Fold()
	}
	if err == nil && (line.Version() != u.Clock.Version || line.Hash() != u.Clock.Hash) {
		err = fmt.Errorf("the timeline at version %d differs from this node's", u.Clock.Version)
	}
	return line, err
}
