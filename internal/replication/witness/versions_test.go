package witness

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// versioned has the name of each old version.
type versioned struct {
	bucket.Bucket
	old    []string
	locked bool
	purges int
}

func (v *versioned) Put(name string, data io.Reader, size int64) error {
	if there, _ := objstore.Has(v.Bucket, name); there {
		v.old = append(v.old, name)
	}
	return v.Bucket.Put(name, data, size)
}

func (v *versioned) Delete(name string) error {
	v.old = append(v.old, name)
	return v.Bucket.Delete(name)
}

func (*versioned) KeepsVersions() bool { return true }

func (v *versioned) Purge(prefix string, chosen func(string) bool) error {
	if v.purges++; v.locked {
		return errors.New("the versions are locked")
	}
	v.old = slices.DeleteFunc(v.old, func(name string) bool { return strings.HasPrefix(name, prefix) && chosen(name) })
	return nil
}

func TestTheColdStoreKeepsNoOldVersionsOfAWitness(t *testing.T) {
	for _, locked := range []bool{false, true} {
		b := &versioned{Bucket: membucket.New(), locked: locked}
		view := &cluster.View{Cluster: "c", Format: cluster.NewestFormat, Bucket: cluster.BucketMarked, Settings: cluster.Settings{ColdURL: "http://cold/b"}}
		err := sim.Run(1, func(w *sim.World) {
			var err error
			if view.BucketNonce, err = objstore.Mark(b, view.Cluster, 1); err != nil {
				w.Fail(err)
			}
			c := &Cold{
				Runtime: w, View: func() *cluster.View { return view }, Site: func() uint64 { return 0 },
				Open: func(string) (bucket.Bucket, error) { return b, nil },
			}
			for i := range uint64(40) {
				if _, err := c.Exchange(view.ColdWitness(0), 1, State{Term: 1 + i/4, Record: Record{Term: 1 + i/4}}, time.Second); err != nil {
					w.Fail(err)
				}
				w.Sleep(checkPause)
			}
		})
		if err != nil || locked != (len(b.old) > 0) || locked && b.purges > 1 {
			t.Errorf("locked: %t. After %d purges the old versions are %q: %v", locked, b.purges, b.old, err)
		}
	}
}
