package store

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// The stores that a recovery of control gave up may still serve beyond a cut. So each store that goes on puts the new incarnation in the
// cold store, as the name of an empty object, and a store that misses others looks for theirs.

const (
	successionPrefix = "wattshed-incarnation-"
	successionPause  = 5 * time.Second
)

var errSucceeded = rpc.Errorf(rpc.Unavailable, "the cold store shows that control was recovered beyond a network cut, so this side serves nothing")

// succession writes and looks for those notes.
type succession struct {
	agent  *member.Agent
	bucket bucket.Bucket
	newest atomic.Uint64 // the highest incarnation that the last look found
}

// check fails if the store follows a control that has been replaced.
func (s *succession) check() error {
	if newest := cluster.Incarnation(s.newest.Load()); newest != 0 && newest > s.agent.View().Incarnation {
		return errSucceeded
	}
	return nil
}

func (s *succession) run() {
	var noted cluster.Incarnation
	for started := false; ; sched.Sleep(s.agent.Runtime, successionPause) {
		view := s.agent.Await(sched.Forever, func(v *cluster.View) bool {
			return v.Formed() && v.Settings.ColdURL != ""
		})
		if (!started || noted != view.Incarnation) && s.agent.Following() && s.note(view) == nil {
			started, noted = true, view.Incarnation
		}
		missed := func(n cluster.Node) bool { return n.Down && !n.Retiring && n.Has(cluster.Store) }
		if s.check() != nil || s.agent.Overdue() || slices.ContainsFunc(view.Nodes, missed) {
			s.look(view)
		}
	}
}

// look keeps its last finding while the bucket is away. The note of a store that an operator has retired does not count.
func (s *succession) look(view *cluster.View) {
	notes, err := s.list(view)
	if err != nil {
		return
	}
	var newest cluster.Incarnation
	for _, note := range notes {
		if n := view.Node(note.store); n != nil && !n.Retiring && n.Name != s.agent.Identity.Name && s.mayBeBy(note, n) {
			newest = max(newest, note.incarnation)
		}
	}
	s.newest.Store(uint64(newest))
}

// mayBeBy reports whether a note can be that of a store of this cluster. A drill may have used any site but the first before the
// cluster moved there, so a store that control has not seen at the note's address there has only a namesake.
func (s *succession) mayBeBy(note successionNote, n *cluster.Node) bool {
	return s.agent.Site() == 0 || note.addr == xxhash.Sum64String(n.Addr)
}

// note puts this store's note once control has been rebuilt. It removes its higher ones, which are of a history that the store has left.
func (s *succession) note(view *cluster.View) error {
	own := successionNote{view.Incarnation, xxhash.Sum64String(s.agent.Identity.Addr), s.agent.Identity.Name}
	notes, err := s.list(view)
	if err == nil && own.incarnation != 0 && !slices.Contains(notes, own) {
		if err = objstore.Recognize(s.bucket, view.Cluster, view.BucketNonce); err == nil {
			err = s.bucket.Put(s.name(view, own), strings.NewReader(""), 0)
		}
	}
	for _, note := range notes {
		if err == nil && note.store == own.store && note.incarnation > own.incarnation {
			err = s.bucket.Delete(s.name(view, note))
		}
	}
	return err
}

type successionNote struct {
	incarnation cluster.Incarnation
	addr        uint64 // a hash of the store's address
	store       string
}

// prefix includes the site, so that a copy of the cluster keeps notes of its own.
func (s *succession) prefix(view *cluster.View) string {
	return fmt.Sprintf("%s%s-%x-", successionPrefix, view.Cluster, s.agent.Site())
}

func (s *succession) name(view *cluster.View, note successionNote) string {
	return fmt.Sprintf("%s%x.%x-%s", s.prefix(view), uint64(note.incarnation), note.addr, note.store)
}

func (s *succession) list(view *cluster.View) (notes []successionNote, err error) {
	prefix := s.prefix(view)
	err = s.bucket.List(prefix, func(name string, _ int64) error {
		numbers, store, _ := strings.Cut(strings.TrimPrefix(name, prefix), "-")
		note := successionNote{store: store}
		if _, err := fmt.Sscanf(numbers, "%x.%x", &note.incarnation, &note.addr); err == nil {
			notes = append(notes, note)
		}
		return nil
	})
	return notes, err
}
