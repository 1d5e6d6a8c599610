package store

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Where control runs on stores, few other nodes may be left to tell it that its disks were put back. So those stores keep
// the number of the newest scheme in the cold store, as the name of an empty object, and report it when they start.

const (
	schemeNotePrefix = "wattshed-scheme-"
	schemeNotePause  = time.Second
)

// schemeNote reads and writes that object, on a store that also has the control role.
type schemeNote struct {
	agent  *member.Agent
	bucket bucket.Bucket
	tidier bucket.Tidier
	found  atomic.Uint64 // the version that the bucket had when this process first reached it, or 0
}

func (n *schemeNote) run() {
	rt := n.agent.Runtime
	hasBucket := func(v *cluster.View) bool { return v.Formed() && v.Settings.ColdURL != "" }
	for ; !n.agent.Following(); sched.Sleep(rt, schemeNotePause) {
		if versions, err := n.list(n.agent.Await(sched.Forever, hasBucket)); err == nil && len(versions) > 0 {
			n.found.Store(uint64(slices.Max(versions)))
			break
		}
	}
	var noted timeline.Version
	for notedAt := ""; ; sched.Sleep(rt, schemeNotePause) {
		view := n.agent.Await(sched.Forever, func(v *cluster.View) bool {
			return hasBucket(v) && (v.Timeline.Version() != noted || v.Settings.ColdURL != notedAt) && n.isWriter(v)
		})
		// Only a working control may replace the note, since the note could show that its disks are old.
		if n.agent.Following() && n.write(view) == nil {
			noted, notedAt = view.Timeline.Version(), view.Settings.ColdURL
		}
	}
}

// isWriter reports whether this node is the first of those that are up and have both roles.
func (n *schemeNote) isWriter(view *cluster.View) bool {
	i := slices.IndexFunc(view.Nodes, func(node cluster.Node) bool {
		return node.Has(cluster.Control) && node.Has(cluster.Store) && !node.Down
	})
	return i >= 0 && view.Nodes[i].Name == n.agent.Identity.Name
}

// prefix returns how the names of the notes begin. It includes the site, so that a copy of the cluster keeps notes of its own.
func (n *schemeNote) prefix(view *cluster.View) string {
	return fmt.Sprintf("%s%s-%x-", schemeNotePrefix, view.Cluster, n.agent.Site())
}

func (n *schemeNote) list(view *cluster.View) (versions []timeline.Version, err error) {
	err = n.bucket.List(n.prefix(view), func(name string, _ int64) error {
		if version, err := strconv.ParseUint(strings.TrimPrefix(name, n.prefix(view)), 10, 32); err == nil {
			versions = append(versions, timeline.Version(version))
		}
		return nil
	})
	return versions, err
}

// write puts the view's note, and removes the others. A higher one is of a history that control has left.
func (n *schemeNote) write(view *cluster.View) error {
	if err := objstore.Recognize(n.bucket, view.Cluster, view.BucketNonce); err != nil {
		return err
	}
	versions, err := n.list(view)
	if err == nil && !slices.Contains(versions, view.Timeline.Version()) {
		err = n.bucket.Put(fmt.Sprint(n.prefix(view), view.Timeline.Version()), strings.NewReader(""), 0)
	}
	for _, version := range versions {
		if err == nil && version != view.Timeline.Version() && !n.agent.Overdue() {
			err = n.bucket.Delete(fmt.Sprint(n.prefix(view), version))
		}
	}
	n.tidier.Tidy(n.bucket, n.prefix(view))
	return err
}
