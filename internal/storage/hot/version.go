package hot

import (
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// contents says where an engine's sealed points are. The slice is never changed in place.
type contents struct {
	blocks  []*blockFile // by time
	sealed  int64        // points from this time on are in the window
	dropped int64        // points below this are never shown
}

// version keeps some contents readable for as long as it is held.
type version struct {
	held.Count
	contents
}

// hold returns a version of c with one holder.
func (c contents) hold() *version {
	v := &version{contents: c}
	v.Free = func() { c.each((*held.Count).Release) }
	c.each((*held.Count).Retain)
	v.Retain()
	return v
}

func (c contents) each(visit func(*held.Count)) {
	for _, b := range c.blocks {
		visit(&b.Count)
	}
}

func (c contents) names() (names []string) {
	for _, b := range c.blocks {
		names = append(names, b.Name)
	}
	return names
}

// pruned returns c without the files that hold nothing that counts.
func (c contents) pruned() contents {
	c.blocks = held.Keep(c.blocks, func(b *blockFile) bool { return b.Info().To > c.dropped })
	return c
}

type blockFile struct {
	*held.File
	*block.Reader[point.Series]
}

// opener opens blocks, and holds them until it is released.
type opener struct {
	held.Opener
	cache *block.Cache
}

func (e *Engine) newOpener() opener {
	return opener{held.Opener{FS: e.cfg.FS, Dir: e.cfg.Dir}, e.cfg.Shared.cache}
}

func (o *opener) block(name string) (*blockFile, error) {
	f, reader, err := held.Open(&o.Opener, name, func(source io.ReaderAt, size int64, where string) (*block.Reader[point.Series], error) {
		return block.Open[point.Series](source, size, where, o.cache)
	})
	return &blockFile{f, reader}, err
}
