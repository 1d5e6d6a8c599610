package cold

import (
	"fmt"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// manifestPrefix lets a listing find the manifests without walking over the data.
const manifestPrefix = "manifest-"

// Folder returns the folder of a group's objects.
func Folder[Group ~uint32](cluster string, group Group) string {
	return fmt.Sprintf("%s/%d", cluster, group)
}

// object is a segment's part or a manifest, with all that its name says.
type object struct {
	name          string
	size          int64
	owner         string // the name of the segment or manifest
	catalog.Stamp        // of the revision that gave the name; a name of version 2 has no writer
	// until is above every time that it holds or describes; math.MaxInt64 in a name of version 2.
	until    int64
	manifest bool
}

// segmentName is never reused: the revision is the intent's own, and the writer is random.
func segmentName(folder string, s catalog.Stamp, until int64) string {
	return path.Join(folder, stem(s, until))
}

func manifestName(folder string, s catalog.Stamp, until int64) string {
	return path.Join(folder, manifestPrefix+stem(s, until))
}

func stem(s catalog.Stamp, until int64) string {
	return fmt.Sprintf("%012d-%016x-%d", s.Revision, s.Writer, until)
}

// parseName returns false for a name that the cold tier never gives.
func parseName(name string) (o object, ok bool) {
	dir, base := path.Split(name)
	base, _, _ = strings.Cut(base, ".")
	o = object{name: name, owner: dir + base, until: math.MaxInt64}
	base, o.manifest = strings.CutPrefix(base, manifestPrefix)
	parts := strings.Split(base, "-")
	var err error
	o.Revision, err = strconv.ParseUint(parts[0], 10, 64)
	if err == nil && len(parts) == 3 {
		o.Writer, err = strconv.ParseUint(parts[1], 16, 64)
	}
	if err == nil && len(parts) == 3 {
		o.until, err = strconv.ParseInt(parts[2], 10, 64)
	}
	return o, err == nil && len(parts[0]) >= 12 && len(parts) <= 3
}

// list visits the cold tier's objects whose names start with prefix. Those of one kind in one folder come in
// order of revision.
func (t *Tier) list(prefix string, visit func(object) error) error {
	return t.bucket.List(prefix, func(name string, size int64) error {
		o, ok := parseName(name)
		if !ok {
			return nil
		}
		o.size = size
		return visit(o)
	})
}

func (t *Tier) listManifests(folder string) (manifests []object, err error) {
	err = t.list(folder+"/"+manifestPrefix, func(o object) error {
		manifests = append(manifests, o)
		return nil
	})
	return manifests, err
}

// inventory is the listing of one group's folder.
type inventory struct {
	manifests []object
	bytes     map[string]int64 // by segment or copy
	segments  bool             // some of those are segments
}

func newInventory() inventory { return inventory{bytes: map[string]int64{}} }

func (t *Tier) inventoryOf(folder string) (inventory, error) {
	v := newInventory()
	err := t.list(folder+"/", func(o object) error {
		v.add(o)
		return nil
	})
	return v, err
}

func (v *inventory) add(o object) {
	if o.manifest {
		v.manifests = append(v.manifests, o)
		return
	}
	v.segments = v.segments || !strings.Contains(o.name, copySuffix)
	v.bytes[o.owner] += o.size
}

// lacks returns an ErrDamaged unless the listing has all the bytes of a segment, or another bucket should.
func (v *inventory) lacks(s segment) error {
	if s.Source != "" {
		return nil
	}
	return v.lacksBytes(s.Name, s.SummaryBytes+s.RawBytes)
}

func (v *inventory) lacksCopy(c catalog.Copy) error { return v.lacksBytes(c.Object, c.Bytes) }

func (v *inventory) lacksBytes(name string, want int64) error {
	if v.bytes[name] != want {
		return fmt.Errorf("%w: %s has %d of its %d bytes", ErrDamaged, name, v.bytes[name], want)
	}
	return nil
}
