package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// An old cluster's timeline has tens of megabytes, and hardly changes from one manifest to the next. So a group keeps a long one in
// objects of its own, and its manifests have only the later schemes. All those manifests depend on it, so it is stored twice.

const timelinePrefix = "timeline-"

var timelineCopies = []string{".a", ".b"}

// TimelineIn returns what PutTimeline would.
func TimelineIn(folder string, s catalog.Stamp, until int64, data []byte) *catalog.StoredTimeline {
	return &catalog.StoredTimeline{Name: path.Join(folder, timelinePrefix+stem(s, until)), Bytes: int64(len(data))}
}

// HoldsTimeline reports whether each copy can be read, and has these very bytes.
func (t *Store) HoldsTimeline(stored *catalog.StoredTimeline, data []byte) bool {
	read := make([]byte, len(data))
	return !slices.ContainsFunc(timelineCopies, func(suffix string) bool {
		return t.Bucket.ReadAt(stored.Name+suffix, read, 0) != nil || !bytes.Equal(read, data)
	})
}

// PutTimeline stores an encoded timeline for the manifest of a revision, and for later ones of the same writer.
func (t *Store) PutTimeline(folder string, s catalog.Stamp, until int64, data []byte) (*catalog.StoredTimeline, error) {
	stored := TimelineIn(folder, s, until, data)
	for _, suffix := range timelineCopies {
		if err := t.putObject(stored.Name+suffix, data); err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// HasTimeline reports whether the bucket can show the last byte of each copy.
func (t *Store) HasTimeline(stored *catalog.StoredTimeline) bool {
	return !slices.ContainsFunc(timelineCopies, func(suffix string) bool {
		return t.Bucket.ReadAt(stored.Name+suffix, make([]byte, 1), stored.Bytes-1) != nil
	})
}

// ReadWithTimeline is like ReadManifest, but the manifest's portrait has the whole timeline.
func (t *Store) ReadWithTimeline(o Object) (*catalog.Manifest, error) {
	m, err := t.ReadManifest(o)
	if err != nil || m.Timeline == nil || m.Cluster == nil {
		return m, err
	}
	start, err := t.ReadTimeline(m.Timeline)
	if err != nil {
		return nil, fmt.Errorf("the timeline of %s: %w", o.Name, err)
	}
	m.Cluster.Past, m.Cluster.Schemes, m.Timeline = start.Past, append(start.Schemes, m.Cluster.Schemes...), nil
	m.Cluster.Edits = start.Edits.With(m.Cluster.Edits)
	return m, nil
}

// ReadTimeline returns ErrDamaged only if each copy is gone or corrupt.
func (t *Store) ReadTimeline(stored *catalog.StoredTimeline) (start *catalog.Start, err error) {
	for _, suffix := range timelineCopies {
		if start, err = ReadWhole(t, stored.Name+suffix, stored.Bytes, catalog.DecodeTimeline); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return start, err
}

// ParseTimeline is ParseName for the copies of a timeline, which that function refuses.
func ParseTimeline(name string) (o Object, ok bool) {
	base, isTimeline := strings.CutPrefix(path.Base(name), timelinePrefix)
	o, ok = ParseName(path.Join(path.Dir(name), base))
	o.Name, o.Owner = name, strings.TrimSuffix(name, path.Ext(name))
	return o, ok && isTimeline && slices.Contains(timelineCopies, path.Ext(name)) && path.Ext(o.Owner) == ""
}

// MayUse reports whether a manifest may depend on one of its folder's timelines. A writer uses only the last that it has begun to store.
func MayUse(manifest, timeline Object, all []Object) bool {
	before := func(o Object) bool { return o.Writer == manifest.Writer && o.Revision <= manifest.Revision }
	return before(timeline) && !slices.ContainsFunc(all, func(o Object) bool { return before(o) && o.Revision > timeline.Revision })
}
