package witness

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A lone member of control may be on a disk from before control grew, among nodes that have not heard of that either. So stores put
// control's last gain of a member in the cold store, as the name of an empty object. One whose view has a lone member looks for it.

const (
	growthPrefix = "wattshed-control-"
	growthPause  = 5 * time.Second
)

// Growth writes and looks for that note, on a store.
type Growth struct {
	Cold *Cold
	// Following and Overdue are those of member.Agent.
	Following, Overdue func() bool

	found  atomic.Pointer[cluster.Moment] // the newest note of the last look
	looked atomic.Bool
	began  time.Duration
}

// Start runs it in the background.
func (g *Growth) Start() {
	g.began = g.Cold.Runtime.Elapsed()
	g.Cold.Runtime.Go(g.run)
}

// Looking reports whether the store has just started, and should hold back its reports until it has looked. A cold store that
// hangs delays them by ColdTimeout.
func (g *Growth) Looking() bool {
	return g != nil && !g.looked.Load() && g.Cold.Runtime.Elapsed()-g.began < ColdTimeout
}

// Problems says whether the cold store shows a lone control to be on an old disk. That control then issues nothing.
func (g *Growth) Problems() []cluster.Problem {
	if g == nil {
		return nil
	}
	view, found := g.Cold.View(), g.found.Load()
	if found == nil || !isLone(view) || !found.After(view.Moment()) {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("control_outgrown", "The cold store shows store %s that control has gained members since its only one's disk was copied. "+
		"Start them, and name them in --control. If they are lost, remove the object %s, which gives up their orders.", g.Cold.Node, g.name(view, *found))}
}

func (g *Growth) run() {
	for noted := ""; ; sched.Sleep(g.Cold.Runtime, growthPause) {
		view := g.Cold.View()
		switch {
		case !view.Formed() || view.Settings.ColdURL == "":
		case isLone(view):
			if !g.Following() || g.Overdue() || g.Problems() != nil {
				g.look(view)
			}
		case g.Following():
			gain, grown := lastGain(view)
			if name := view.Settings.ColdURL + g.name(view, gain); grown && name != noted && g.note(view, gain) == nil {
				noted = name
			}
		}
		g.looked.Store(true)
	}
}

func isLone(view *cluster.View) bool {
	return view.Formed() && len(view.Groups[cluster.ControlGroup].Members) == 1
}

// lastGain returns when control last gained a member, and false if it has only its founders.
func lastGain(view *cluster.View) (gain cluster.Moment, grown bool) {
	control := &view.Groups[cluster.ControlGroup]
	for _, m := range control.Staying() {
		if !slices.Contains(control.Founders, m.Replica) {
			gain, grown = cluster.Moment{Incarnation: view.Incarnation, Revision: max(gain.Revision, m.Since)}, true
		}
	}
	return gain, grown
}

// look keeps its last finding while the bucket is away.
func (g *Growth) look(view *cluster.View) {
	if notes, err := g.list(view); err == nil {
		var newest cluster.Moment
		for _, note := range notes {
			if note.After(newest) {
				newest = note
			}
		}
		g.found.Store(&newest)
	}
}

// note puts a note, and removes the earlier ones.
func (g *Growth) note(view *cluster.View, gain cluster.Moment) error {
	b, err := g.Cold.bucketAt(view.Settings.ColdURL)
	if err != nil {
		return err
	}
	notes, err := g.list(view)
	if err == nil && !slices.Contains(notes, gain) {
		if err = objstore.Recognize(b, view.Cluster, view.BucketNonce); err == nil {
			err = b.Put(g.name(view, gain), strings.NewReader(""), 0)
		}
	}
	for _, note := range notes {
		if err == nil && gain.After(note) {
			err = b.Delete(g.name(view, note))
		}
	}
	return err
}

// prefix includes the site, so that a copy of the cluster keeps notes of its own.
func (g *Growth) prefix(view *cluster.View) string {
	return fmt.Sprintf("%s%s-%x-", growthPrefix, view.Cluster, g.Cold.Site())
}

func (g *Growth) name(view *cluster.View, gain cluster.Moment) string {
	return fmt.Sprintf("%s%x.%x", g.prefix(view), uint64(gain.Incarnation), gain.Revision)
}

func (g *Growth) list(view *cluster.View) (notes []cluster.Moment, err error) {
	b, err := g.Cold.bucketAt(view.Settings.ColdURL)
	if err != nil {
		return nil, err
	}
	err = b.List(g.prefix(view), func(name string, _ int64) error {
		var note cluster.Moment
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, g.prefix(view)), "%x.%x", &note.Incarnation, &note.Revision); err == nil {
			notes = append(notes, note)
		}
		return nil
	})
	return notes, err
}
