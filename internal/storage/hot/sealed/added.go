package sealed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// An added layer comes in the log. A replica reads it from memory at once, whatever else it lacks, and its next checkpoint
// writes the file.

const (
	// maxAdded is how many added layers may wait for a merge. Each costs every read of its time a page.
	maxAdded = 256
	// Merges wait until none has been added for an addedQuiet part of a span, since each would be overtaken.
	addedQuiet = 10
)

// ErrNotYet means that points cannot be added until the group has sealed, fetched or merged more.
var ErrNotYet = errors.New("the blocks of that time are not ready for more points")

// Settled reports whether the replica reads just the catalog's blocks in some sealed time.
func (v *Version) Settled(from, to int64) bool {
	own, named := namesOf(v.blocksIn(from, to)), catalog.Names(v.Catalog.BlocksIn(from, to))
	slices.Sort(own)
	slices.Sort(named)
	return to <= min(v.Sealed, v.Catalog.Sealed) && slices.Equal(own, named)
}

func countAdded(c *catalog.Catalog) int {
	return len(held.Keep(c.Blocks, func(b catalog.Block) bool { return catalog.IsAdded(b.Name) }))
}

// Add commits points of sealed time, one in each series, in order of meter and time. The Version's blocks must lack them all.
func (s *Shelf) Add(v *Version, points []point.Series) error {
	edit := catalog.Edit{Kind: catalog.Add, From: math.MaxInt64}
	bodies, writers, edges := map[int64]*bytes.Buffer{}, map[int64]*block.Writer[point.Series]{}, edgesOf(v.Catalog)
	for i := range points {
		time := points[i].Times[0]
		edit.From, edit.To = min(edit.From, time), max(edit.To, time+1)
		part := s.partOf(edges, time)
		if writers[part] == nil {
			bodies[part] = new(bytes.Buffer)
			writers[part] = block.NewWriter[point.Series](bodies[part], s.cfg.Fields)
		}
		if err := writers[part].Add(&points[i]); err != nil {
			return err
		}
	}
	if !v.Settled(edit.From, edit.To) || s.crowded(v.Catalog) {
		return ErrNotYet
	}
	edit.Inputs = catalog.Names(v.Catalog.BlocksIn(edit.From, edit.To))
	for _, part := range slices.Sorted(maps.Keys(writers)) {
		info, err := writers[part].Close()
		if err != nil {
			return err
		}
		body := bodies[part].Bytes()
		name := disk.NameOf(fmt.Sprintf("block-%d-%d%s", info.From, info.To, catalog.AddedSuffix), body)
		edit.Blocks = append(edit.Blocks, catalog.Block{Name: name, From: info.From, To: info.To, Points: info.Rows, Bytes: info.Size})
		edit.Bodies = append(edit.Bodies, body)
	}
	_, err := s.editor.Propose(edit)
	return err
}

// edgesOf returns the times at which the stacks of blocks begin and end, in order.
func edgesOf(c *catalog.Catalog) (edges []int64) {
	for _, b := range c.Blocks {
		if n := len(edges); n > 0 && b.From < edges[n-1] {
			edges[n-1] = max(edges[n-1], b.To)
		} else {
			edges = append(edges, b.From, b.To)
		}
	}
	return edges
}

// partOf returns where the part of time begins whose points share a layer. That is a stack, or as much of the time between
// two as one block may span, so no layer joins two stacks.
func (s *Shelf) partOf(edges []int64, time int64) int64 {
	passed, _ := slices.BinarySearch(edges, time+1)
	if passed%2 == 1 {
		return edges[passed-1]
	}
	spans := s.cfg.Limits.Spans
	start := point.AlignDown(time, spans[len(spans)-1])
	if passed > 0 {
		start = max(start, edges[passed-1])
	}
	return start
}

// inMemory is the bytes of a block as a disk.File that can only be read.
type inMemory struct {
	disk.File
	body *bytes.Reader
}

func (f inMemory) ReadAt(p []byte, offset int64) (int, error) { return f.body.ReadAt(p, offset) }

// takeAdded makes the layers of an edit that has taken effect the replica's own. It is called with mu held.
func (s *Shelf) takeAdded(edit []byte) (added []*Block, _ error) {
	named, bodies := catalog.Bodies(edit)
	for i, b := range named {
		source := inMemory{body: bytes.NewReader(bodies[i])}
		reader, err := block.Open[point.Series](source, int64(len(bodies[i])), b.Name, s.cfg.Cache)
		if err != nil {
			return nil, err
		}
		file := &held.File{Name: b.Name, Size: int64(len(bodies[i])), Index: int64(len(bodies[i])), Source: source, Count: held.Count{Free: func() {}}}
		added = append(added, &Block{File: file, Reader: reader})
		s.unwritten[b.Name] = bodies[i]
		s.mergeAfter = s.cfg.Runtime.Elapsed() + time.Duration(s.cfg.Limits.Spans[0]/addedQuiet)
	}
	return added, nil
}

// with returns the blocks and some more, in order.
func with(blocks, more []*Block) []*Block {
	all := slices.Concat(blocks, more)
	slices.SortStableFunc(all, func(a, b *Block) int { return cmp.Compare(a.Info().From, b.Info().From) })
	return all
}

// WriteAdded makes the files that a State names and that are only in memory.
func (s *Shelf) WriteAdded(state State) error {
	for _, name := range state.Blocks {
		s.mu.Lock()
		body := s.unwritten[name]
		s.owned[name] = true
		s.mu.Unlock()
		if body == nil {
			continue
		}
		file, err := disk.CreateSealed(s.cfg.FS, s.cfg.Dir, disk.LabelOf(name))
		if err != nil {
			return err
		}
		if _, err := file.Write(body); err != nil {
			file.Abandon()
			return err
		}
		if got, err := file.Seal(); err != nil || got != name {
			return cmp.Or(err, fmt.Errorf("%s is not named after its bytes", path.Join(s.cfg.Dir, name)))
		}
	}
	return nil
}

// forgetAdded lets go of the bytes that no later checkpoint has to write. It is called with mu held.
func (s *Shelf) forgetAdded(durable State) {
	maps.DeleteFunc(s.unwritten, func(name string, _ []byte) bool { return slices.Contains(durable.Blocks, name) || s.find(name) == nil })
}

// stackToFold returns the oldest stack of several blocks that has an added layer and begins at or after a time, or nil.
func stackToFold(c *catalog.Catalog, from int64) []catalog.Block {
	for _, b := range c.Blocks {
		if !catalog.IsAdded(b.Name) {
			continue
		}
		if stack := c.BlocksIn(catalog.StackOf(b, c.Blocks)); len(stack) > 1 && stack[0].From >= from {
			return stack
		}
	}
	return nil
}

// crowded reports whether further layers must wait for a merge.
func (s *Shelf) crowded(c *catalog.Catalog) bool {
	return countAdded(c) >= maxAdded && stackToFold(c, c.Below) != nil
}

// mergesWait reports whether more layers are likely to come.
func (s *Shelf) mergesWait(c *catalog.Catalog) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cfg.Runtime.Elapsed() < s.mergeAfter && !s.crowded(c)
}
