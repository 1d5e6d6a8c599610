package hot

import (
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/block"
	"github.com/veltra-grid/wattshed/internal/disk"
	"github.com/veltra-grid/wattshed/internal/point"
)

// build writes the block of one aligned span of closed time, step by step: from runs and memtables when it
// seals, and from smaller blocks when it merges. The block's name and bytes depend only on the span's points.
type build struct {
	engine   *Engine
	from, to int64
	merged   []*blockFile // nil when sealing
	cursor   point.Cursor[point.Series]
	file     *disk.SealedWriter // nil until the first point
	writer   *block.Writer[point.Series]
}

// plan returns the oldest build that a level is ready for, or nil. Level 0 seals.
func (e *Engine) plan(level int) *build {
	// Every point below the floor is in the version that is current once the floor has been read.
	span, floor := e.limits.spans[level], e.Floor()
	e.mu.Lock()
	defer e.mu.Unlock()
	c := e.current.contents
	if level == 0 {
		closed := block.AlignDown(floor, span)
		if closed <= c.sealed {
			return nil
		}
		// Without points, all the closed time is sealed at once.
		start := min(block.AlignDown(c.oldestUnsealed(), span), closed-span)
		from, to := max(start, c.sealed), start+span
		return &build{engine: e, from: from, to: to, cursor: e.scanOf(c.window(from, to), from, to)}
	}
	for rest := c.blocks; len(rest) > 0; {
		from := block.AlignDown(rest[0].Info().From, span)
		within := 0
		for within < len(rest) && rest[within].Info().To <= from+span {
			within++
		}
		if within > 1 && from >= c.dropped && from+span <= c.sealed {
			cursor := e.scanOf(contents{blocks: rest[:within]}, from, from+span)
			return &build{engine: e, from: from, to: from + span, merged: rest[:within], cursor: cursor}
		}
		rest = rest[max(within, 1):]
	}
	return nil
}

// step does some of the work. After it reports an error or that it is done, the build is over.
func (b *build) step() (done bool, err error) {
	for rows := 0; rows < b.engine.limits.stepRows; {
		series, err := b.cursor.Next()
		if series != nil {
			rows += len(series.Times)
			err = b.add(series)
		}
		if err != nil {
			b.abandon()
			return false, err
		}
		if series == nil {
			return true, b.finish()
		}
	}
	return false, nil
}

func (b *build) add(series *point.Series) (err error) {
	if b.file == nil {
		cfg := &b.engine.cfg
		if b.file, err = disk.CreateSealed(cfg.FS, cfg.Dir, fmt.Sprintf("block-%d-%d", b.from, b.to)); err != nil {
			return err
		}
		b.writer = block.NewWriter[point.Series](b.file, cfg.Fields)
	}
	return b.writer.Add(series)
}

func (b *build) abandon() {
	b.cursor.Close()
	if b.file != nil {
		b.file.Abandon()
	}
}

func (b *build) finish() error {
	if b.file == nil {
		b.cursor.Close()
		b.install(nil)
		return nil
	}
	if _, err := b.writer.Close(); err != nil {
		b.abandon()
		return err
	}
	b.cursor.Close()
	name, err := b.file.Seal()
	if err != nil {
		return err
	}
	files := opener{cfg: &b.engine.cfg}
	defer files.release()
	built, err := files.block(name)
	if err == nil {
		b.install(built)
	}
	return err
}

// install puts the built block, if there is one, in the place of its sources.
func (b *build) install(built *blockFile) {
	e := b.engine
	e.update(func(next *contents) {
		next.sealed = max(next.sealed, b.to)
		if built == nil {
			return
		}
		blocks := keep(next.blocks, func(old *blockFile) bool { return !slices.Contains(b.merged, old) })
		at := len(keep(blocks, func(old *blockFile) bool { return old.Info().From < b.from }))
		next.blocks = slices.Insert(blocks, at, built)
		if b.merged == nil {
			e.unsealedPoints -= built.Info().Rows
		}
		e.owned[built.name], e.filesChanged = true, true
		e.written.Add(built.size)
	})
}
