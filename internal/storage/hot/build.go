package hot

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// build writes the block of one aligned span of closed time, step by step: from runs when it seals, and
// from smaller blocks when it merges. The block's name and bytes depend only on the span's points.
type build struct {
	engine   *Engine
	from, to int64
	dropped  bool               // the time went cold before it was sealed, so its points are only counted
	sources  *version           // of a merge
	span     *window.Snapshot   // of a seal, unless it has no points
	file     *disk.SealedWriter // nil until the first step
	writer   *block.Writer[point.Series]
	feed     feed
	rows     int64 // once it is finished
}

// feed moves points into a block's writer.
type feed interface {
	Step(rows int64) (done bool, err error)
	Close()
}

// cursorFeed is the feed of a seal.
type cursorFeed struct {
	point.Cursor[point.Series]
	writer *block.Writer[point.Series]
}

func (f cursorFeed) Step(rows int64) (done bool, err error) {
	for rows > 0 && err == nil {
		var series *point.Series
		if series, err = f.Next(); series == nil {
			return err == nil, err
		}
		rows, err = rows-int64(len(series.Times)), f.writer.Add(series)
	}
	return false, err
}

// plan returns the oldest build that a level is ready for, or nil. Level 0 seals.
func (e *Engine) plan(level int) *build {
	// Every point below the floor is in the version that is current once the floor has been read.
	span, floor := e.limits.spans[level], e.Floor()
	e.mu.Lock()
	defer e.mu.Unlock()
	c := e.current.contents
	if level == 0 {
		closed := point.AlignDown(floor, span)
		if closed <= c.sealed {
			return nil
		}
		return e.planSeal(span, closed)
	}
	for rest := c.blocks; len(rest) > 0; {
		from := point.AlignDown(rest[0].Info().From, span)
		within := 0
		for within < len(rest) && rest[within].Info().To <= from+span {
			within++
		}
		if within > 1 && from >= c.dropped && from+span <= c.sealed {
			return &build{engine: e, from: from, to: from + span, sources: contents{blocks: rest[:within]}.hold()}
		}
		rest = rest[max(within, 1):]
	}
	return nil
}

// planSeal is called with mu held. Without points, all the closed time is sealed at once.
func (e *Engine) planSeal(span, closed int64) *build {
	open := e.window.Snapshot()
	defer open.Release()
	start := min(point.AlignDown(open.Oldest(), span), closed-span)
	dead := point.AlignDown(min(e.current.dropped, open.OldestUnflushed()), span)
	b := &build{engine: e, from: max(start, e.current.sealed), to: max(start+span, dead), dropped: dead >= start+span}
	points, flushed := e.window.Span(b.from, b.to)
	switch {
	case !flushed:
		return nil
	case points.Oldest() < b.to:
		b.span = &points
	default:
		points.Release()
	}
	b.sources = contents{}.hold()
	return b
}

func (b *build) empty() bool { return b.span == nil && len(b.sources.blocks) == 0 }

// label is the same on every replica.
func (b *build) label() string { return fmt.Sprintf("block-%d-%d", b.from, b.to) }

// borrow tries to take the block from a replica that has built it. Unless it settles the build, by that or by
// leaving it for later, this replica has to build the block itself.
func (b *build) borrow() (settled, borrowed bool, err error) {
	e := b.engine
	if b.dropped || b.empty() {
		return false, false, nil
	}
	if name := e.cfg.Group.Borrow(b.label()); name != "" {
		if err := b.open(name); !errors.Is(err, errOtherPoints) {
			return true, true, err
		}
		return false, false, nil // the peer merged other blocks, as it may once the retention has changed
	}
	patient := e.Floor()-b.to < (b.to-b.from)*3/4
	return patient && !e.cfg.Group.Leading(), false, nil
}

// fits reports whether a merge would leave the disk as much room as it takes. A merge can wait, and the log
// cannot.
func (b *build) fits() bool {
	var needed int64
	for _, source := range b.sources.blocks {
		needed += 2 * source.Size
	}
	if needed == 0 {
		return true
	}
	free, _, err := b.engine.cfg.FS.Space()
	return err == nil && free >= needed
}

func (b *build) start() (err error) {
	cfg := &b.engine.cfg
	out := io.Discard
	if !b.dropped {
		if b.file, err = disk.CreateSealed(cfg.FS, cfg.Dir, b.label()); err != nil {
			return err
		}
		out = b.file
	}
	b.writer = block.NewWriter[point.Series](out, cfg.Fields)
	if len(b.sources.blocks) == 0 {
		b.feed = cursorFeed{b.span.Scan(point.Selector{From: b.from, To: b.to}), b.writer}
		return nil
	}
	var readers []*block.Reader[point.Series]
	for _, source := range b.sources.blocks {
		readers = append(readers, source.Reader)
	}
	b.feed = block.NewCompaction(b.writer, readers)
	return nil
}

// step does some of the work. After it reports an error or that it is done, the build must be closed.
func (b *build) step() (done bool, err error) {
	if b.empty() {
		b.install(nil)
		return true, nil
	}
	if b.writer == nil {
		if err := b.start(); err != nil {
			return false, err
		}
	}
	if done, err = b.feed.Step(int64(b.engine.limits.stepRows)); !done || err != nil {
		return false, err
	}
	return true, b.finish()
}

func (b *build) close() {
	if b.feed != nil {
		b.feed.Close()
	}
	if b.file != nil {
		b.file.Abandon()
	}
	if b.span != nil {
		b.span.Release()
	}
	b.sources.Release()
}

func (b *build) finish() error {
	info, err := b.writer.Close()
	if err != nil {
		return err
	}
	if b.rows = info.Rows; b.rows == 0 || b.dropped {
		b.install(nil)
		return nil
	}
	name, err := b.file.Seal()
	if b.file = nil; err != nil {
		return err
	}
	return b.open(name)
}

var errOtherPoints = errors.New("a merged block does not hold the points of its sources")

func (b *build) open(name string) error {
	defer b.engine.owned.Add(name) // not before it is installed, or a Commit could remove it
	files := b.engine.newOpener()
	defer files.Release()
	built, err := files.block(name)
	if err != nil {
		return err
	}
	if len(b.sources.blocks) > 0 && !replaces(built, b.sources.blocks) {
		return errOtherPoints
	}
	b.rows = built.Info().Rows
	b.install(built)
	return nil
}

// replaces reports whether a block has the times of some neighbouring blocks, and as many points.
func replaces(built *blockFile, sources []*blockFile) bool {
	var rows int64
	for _, source := range sources {
		rows += source.Info().Rows
	}
	info := built.Info()
	return info.Rows == rows && info.From == sources[0].Info().From && info.To == sources[len(sources)-1].Info().To
}

// install puts the built block, if there is one, in the place of exactly its sources. A merge is void if one of
// them has left meanwhile.
func (b *build) install(built *blockFile) {
	e := b.engine
	e.update(func(next *contents) {
		if len(b.sources.blocks) == 0 {
			next.sealed = max(next.sealed, b.to)
			e.unsealedPoints -= b.rows
			e.window.DropBelow(next.sealed)
		}
		if built == nil {
			return
		}
		e.filesChanged = true
		others := held.Keep(next.blocks, func(old *blockFile) bool { return !slices.Contains(b.sources.blocks, old) })
		if len(others)+len(b.sources.blocks) != len(next.blocks) {
			return
		}
		at := len(held.Keep(others, func(old *blockFile) bool { return old.Info().From < built.Info().From }))
		next.blocks = slices.Insert(others, at, built)
		e.written.Add(built.Size)
	})
}
