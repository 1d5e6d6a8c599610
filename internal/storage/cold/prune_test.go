package cold

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

// versioned keeps the names of what is deleted until that is purged.
type versioned struct {
	bucket.Bucket
	deleted, hidden []string
}

func (v *versioned) Delete(name string) error {
	v.deleted, v.hidden = append(v.deleted, name), append(v.hidden, name)
	return v.Bucket.Delete(name)
}

func (v *versioned) Purge(prefix string, chosen func(string) bool) error {
	v.hidden = slices.DeleteFunc(v.hidden, func(name string) bool { return strings.HasPrefix(name, prefix) && chosen(name) })
	return nil
}

func TestPruningLeavesNoVersions(t *testing.T) {
	r, target := newRig(t, time.Second), &versioned{Bucket: membucket.New()}
	l, k := r.newLeader()
	k.tier.Open = func(string) (bucket.Bucket, error) { return target, nil }
	for _, id := range []string{"a", "b", "c", "d"} {
		r.now += int64(time.Minute)
		b := &Backup{GroupID: 1, Group: l, Editor: k.editor, Snapshot: l.SealedSnapshot, Stopped: func() error { return nil }}
		b.Request = cluster.BackupRequest{ID: id, Began: r.now, Groups: []timeline.GroupID{1}, Keep: time.Second}
		b.Portrait = func() (*cluster.Portrait, error) { return &cluster.Portrait{Settings: r.settings}, nil }
		err := k.tier.BackUp(b)
		b.Request.Parts = map[timeline.GroupID]cluster.BackupPart{1: b.Part}
		if err == nil {
			err = k.tier.Record(b)
		}
		if err == nil {
			err = b.Prune(b)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	// Two backups have gone, each with a record, a manifest and a tail.
	if len(target.deleted) != 6 || len(target.hidden) > 0 {
		t.Errorf("of %v, the bucket keeps versions of %v", target.deleted, target.hidden)
	}
}
