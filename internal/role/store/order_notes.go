package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// All the nodes that know of an order may be lost together. So one store keeps the orders in the cold store too, where a control
// that has been recovered looks for them. It does so only at the cluster's first site, since a drill may have left orders at any other.

const (
	orderNotePrefix = "wattshed-orders-"
	orderNotePause  = time.Second
	// After a note, the store rests for orderNoteRest times as long as that took.
	orderNoteRest = 10
)

// orderNotes writes and reads those objects.
type orderNotes struct {
	agent  *member.Agent
	bucket bucket.Bucket
}

// orderState changes whenever a view needs a new note.
type orderState struct {
	incarnation   cluster.Incarnation
	orders, edits uint64
	tokens        int
	url           string
	inDoubt       bool
}

func orderStateOf(v *cluster.View) orderState {
	s := orderState{incarnation: v.Incarnation, orders: v.Orders.Count, tokens: len(v.Tokens), url: v.Settings.ColdURL, inDoubt: len(v.Unheard()) > 0}
	for i := range v.Edits.Records {
		s.edits = max(s.edits, v.Edits.Records[i].Revision)
	}
	return s
}

func (n orderNotes) run() {
	rt := n.agent.Runtime
	for noted := (orderState{}); ; sched.Sleep(rt, orderNotePause) {
		view := n.agent.Await(sched.Forever, func(v *cluster.View) bool { return n.areKept(v) && n.isWriter(v) })
		state, began := orderStateOf(view), rt.Elapsed()
		// Only a working control may replace the notes, since they may have orders that an old view lacks.
		if state != noted && n.agent.Following() && !n.agent.Overdue() && n.write(view, state.inDoubt) == nil {
			noted = state
			sched.Sleep(rt, orderNoteRest*(rt.Elapsed()-began))
		}
	}
}

func (n orderNotes) areKept(v *cluster.View) bool {
	return v.Formed() && v.Settings.ColdURL != "" && v.Format >= cluster.FormatAudited && n.agent.Site() == 0
}

// isWriter reports whether this is the first of the stores that are up.
func (n orderNotes) isWriter(v *cluster.View) bool {
	i := slices.IndexFunc(v.Nodes, func(node cluster.Node) bool { return node.Has(cluster.Store) && !node.Down && !node.Retiring })
	return i >= 0 && v.Nodes[i].Name == n.agent.Identity.Name
}

type orderNote struct {
	cluster.Moment
	hash uint64 // of the object
	size int64
}

const orderNoteFormat = "%016x.%016x.%016x"

func (note orderNote) name(view *cluster.View) string {
	return fmt.Sprintf("%s%s-"+orderNoteFormat, orderNotePrefix, view.Cluster, uint64(note.Incarnation), note.Revision, note.hash)
}

// list returns the notes, oldest first.
func (n orderNotes) list(view *cluster.View) (notes []orderNote, err error) {
	prefix := orderNotePrefix + view.Cluster + "-"
	err = n.bucket.List(prefix, func(name string, size int64) error {
		note := orderNote{size: size}
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, prefix), orderNoteFormat, &note.Incarnation, &note.Revision, &note.hash); err == nil {
			notes = append(notes, note)
		}
		return nil
	})
	return notes, err
}

// serve returns the notes of the incarnations other than the asker's. It passes over a damaged one.
func (n orderNotes) serve(_ string, asker cluster.Incarnation) (found []cluster.Bequest, _ error) {
	view := n.agent.View()
	if view.Incarnation != asker {
		return nil, rpc.Errorf(rpc.Unavailable, "%s follows another incarnation of control", n.agent.Identity.Name)
	}
	if !n.areKept(view) {
		return nil, nil
	}
	notes, err := n.list(view)
	for _, note := range notes {
		if err != nil || note.Incarnation == asker {
			continue
		}
		var b cluster.Bequest
		text := make([]byte, note.size)
		if err = n.bucket.ReadAt(note.name(view), text, 0); err == nil && xxhash.Sum64(text) == note.hash && json.Unmarshal(text, &b) == nil {
			found = append(found, b)
		}
	}
	return found, err
}

// write puts the view's note, and removes the others. Those of other incarnations stay while the orders are in doubt.
func (n orderNotes) write(view *cluster.View, inDoubt bool) error {
	notes, err := n.list(view)
	if err != nil || len(notes) == 0 && view.Orders.Count == 0 {
		return err
	}
	text, err := json.Marshal(cluster.Bequest{Moment: view.Moment(), Settings: view.Settings, Tokens: view.Tokens, Revoked: view.Revoked, Edits: view.Edits})
	if err == nil {
		err = objstore.Recognize(n.bucket, view.Cluster, view.BucketNonce)
	}
	own := orderNote{view.Moment(), xxhash.Sum64(text), int64(len(text))}
	if err == nil && !slices.Contains(notes, own) {
		err = n.bucket.Put(own.name(view), bytes.NewReader(text), own.size)
	}
	for _, note := range notes {
		if err == nil && note.name(view) != own.name(view) && (!inDoubt || note.Incarnation == view.Incarnation) {
			_ = n.bucket.Delete(note.name(view)) // The next note tries again.
		}
	}
	return err
}
