package sealed

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// planImport commits the blocks that this replica sealed by itself, under the first release. Another replica may
// have committed its own up to the middle of one, and then the rest of that is made anew.
func (s *Shelf) planImport(v *Version) *build {
	c := v.Catalog
	b := &build{edit: catalog.Edit{Kind: catalog.Seal, From: c.Sealed, To: v.Sealed}, within: time.Duration(s.cfg.Limits.Spans[0])}
	for _, own := range v.Blocks {
		switch entry := entryOf(own); {
		case entry.To <= c.Sealed:
		case max(entry.From, c.Below) < c.Sealed:
			b.from, b.to, b.edit.To = c.Sealed, entry.To, entry.To
			scan(b, s.cfg.Fields(), s.cfg.Scan)
			return b
		default:
			b.edit.Blocks = append(b.edit.Blocks, entry)
		}
	}
	return b
}

// Earlier releases stored salvaged points in added layers, which came in the log. A replica reads such a layer from memory at once,
// whatever else it lacks, and its next checkpoint writes the file. The leader then folds it into the blocks of its time.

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
