package objstore

import (
	"fmt"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// ManifestPrefix lets a listing find the manifests without walking over the data.
const ManifestPrefix = "manifest-"

// Folder returns the folder of a group's objects.
func Folder[Group ~uint32](cluster string, group Group) string {
	return fmt.Sprintf("%s/%d", cluster, group)
}

// Object is a segment's part or a manifest, with all that its name says.
type Object struct {
	Name          string
	Size          int64
	Owner         string // the name of the segment or manifest
	catalog.Stamp        // of the revision that gave the name; a name of version 2 has no writer
	// Until is above every time that it holds or describes; math.MaxInt64 in a name of version 2.
	Until    int64
	Manifest bool
}

// SegmentName is never reused: the revision is the intent's own, and the writer is random.
func SegmentName(folder string, s catalog.Stamp, until int64) string {
	return path.Join(folder, stem(s, until))
}

// ManifestName names the manifest of a catalog revision.
func ManifestName(folder string, s catalog.Stamp, until int64) string {
	return path.Join(folder, ManifestPrefix+stem(s, until))
}

func stem(s catalog.Stamp, until int64) string {
	return fmt.Sprintf("%012d-%016x-%d", s.Revision, s.Writer, until)
}

// ParseName returns false for a name that the cold tier never gives. Deeper folders than a group's are someone else's prefix.
func ParseName(name string) (o Object, ok bool) {
	dir, base := path.Split(name)
	base, _, _ = strings.Cut(base, ".")
	o = Object{Name: name, Owner: dir + base, Until: math.MaxInt64}
	base, o.Manifest = strings.CutPrefix(base, ManifestPrefix)
	parts := strings.Split(base, "-")
	var err error
	o.Revision, err = strconv.ParseUint(parts[0], 10, 64)
	if err == nil && len(parts) == 3 {
		o.Writer, err = strconv.ParseUint(parts[1], 16, 64)
	}
	if err == nil && len(parts) == 3 {
		o.Until, err = strconv.ParseInt(parts[2], 10, 64)
	}
	return o, err == nil && len(parts[0]) >= 12 && len(parts) <= 3 && strings.Count(dir, "/") <= 2 && (!o.Manifest || name == o.Owner)
}

// isForeign reports whether another program has made an object, under a name that begins as one of the cold tier's. It may be a copy, so it
// is swept with its owner. But it is no part of that.
func (o Object) isForeign() bool { return !ownEnding.MatchString(o.Name[len(o.Owner):]) }

var ownEnding = regexp.MustCompile(`^(\.(sum|raw|block|labels|exchanges)\.\d{6}|\.notice)?$`)

// List visits the cold tier's own objects whose names start with prefix, less the blanks. Those of one kind in one folder come in
// order of revision.
func (t *Store) List(prefix string, visit func(Object) error) error {
	return t.ListAfter(prefix, "", visit)
}

// ListAfter is List for the names that sort after another.
func (t *Store) ListAfter(prefix, after string, visit func(Object) error) error {
	return t.ListWithCopies(prefix, after, func(o Object) error {
		if o.isForeign() {
			return nil
		}
		return visit(o)
	})
}

// ListWithCopies is ListAfter, and also visits what other programs have left under the name of a segment or a copy.
func (t *Store) ListWithCopies(prefix, after string, visit func(Object) error) error {
	return bucket.ListAfter(t.Bucket.Bucket, prefix, after, func(name string, size int64) error {
		o, ok := ParseName(name)
		if o.Size = size; !ok || o.IsBlank() {
			return nil
		}
		return visit(o)
	})
}

// ListFrom visits a folder's segments, copies and blanks from a revision on, then all its manifests, and then all its timelines.
func (t *Store) ListFrom(folder string, revision uint64, visit, visitTimeline func(Object)) error {
	return bucket.ListAfter(t.Bucket.Bucket, folder+"/", fmt.Sprintf("%s/%012d", folder, revision), func(name string, size int64) error {
		if o, ok := ParseName(name); ok {
			o.Size = size
			visit(o)
		} else if o, ok := ParseTimeline(name); ok {
			visitTimeline(o)
		}
		return nil
	})
}

// ListManifests returns a folder's manifests in order of revision.
func (t *Store) ListManifests(folder string) (manifests []Object, err error) {
	err = t.List(folder+"/"+ManifestPrefix, func(o Object) error {
		manifests = append(manifests, o)
		return nil
	})
	return manifests, err
}

// Inventory is the listing of one group's folder.
type Inventory struct {
	Manifests []Object
	Bytes     map[string]int64 // by segment or copy
	Segments  bool             // some of those are segments
}

// NewInventory returns the listing of an empty folder.
func NewInventory() Inventory { return Inventory{Bytes: map[string]int64{}} }

// InventoryOf lists a folder.
func (t *Store) InventoryOf(folder string) (Inventory, error) {
	v := NewInventory()
	err := t.List(folder+"/", func(o Object) error {
		v.Add(o)
		return nil
	})
	return v, err
}

// Add takes in the next object of the listing.
func (v *Inventory) Add(o Object) {
	if o.Manifest {
		v.Manifests = append(v.Manifests, o)
		return
	}
	if o.isForeign() {
		return
	}
	v.Segments = v.Segments || !strings.Contains(o.Name, CopySuffix)
	v.Bytes[o.Owner] += o.Size
}

// Lacks returns an ErrDamaged unless the listing has all the bytes of a segment, or another bucket should.
func (v *Inventory) Lacks(s catalog.Segment) error {
	if s.Source != "" {
		return nil
	}
	return v.LacksBytes(s.Name, s.SummaryBytes+s.RawBytes)
}

// LacksCopy is like Lacks, for the copy of a block.
func (v *Inventory) LacksCopy(c catalog.Copy) error { return v.LacksBytes(c.Object, c.Bytes) }

// LacksBytes returns an ErrDamaged unless the objects of a segment or copy have a total size.
func (v *Inventory) LacksBytes(name string, want int64) error {
	if v.Bytes[name] != want {
		return fmt.Errorf("%w: %s has %d of its %d bytes", ErrDamaged, name, v.Bytes[name], want)
	}
	return nil
}
