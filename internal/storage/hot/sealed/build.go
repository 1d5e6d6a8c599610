package sealed

import (
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// build is an edit that a leader has planned, with the sources of its block if it needs one. A block's bytes depend
// only on its sources.
type build struct {
	edit     catalog.Edit
	from, to int64
	name     string        // of the block, if it has been made before
	suffix   string        // of its label
	mixed    bool          // see catalog.Block
	within   time.Duration // when it is overdue

	feed    func(*block.Writer[point.Series]) feed // nil if there is no block to make
	release func()                                 // lets go of the sources
}

// feed moves points into a block's writer.
type feed interface {
	Step(rows int64) (done bool, err error)
	Close()
}

func (b *build) label() string {
	if b.name != "" {
		return disk.LabelOf(b.name)
	}
	return fmt.Sprintf("block-%d-%d%s", b.from, b.to, b.suffix)
}

// scan has the block made of the points of its time.
func (b *build) scan(source func(point.Selector) point.Cursor[point.Series]) {
	cursor := source(point.Selector{From: b.from, To: b.to})
	b.feed = func(w *block.Writer[point.Series]) feed { return cursorFeed{cursor, w} }
	b.release = cursor.Close
}

// compact has the block made of other blocks.
func (b *build) compact(sources []*Block) {
	var readers []*block.Reader[point.Series]
	for _, source := range sources {
		source.Retain()
		readers = append(readers, source.Reader)
	}
	b.feed = func(w *block.Writer[point.Series]) feed { return block.NewCompaction(w, readers) }
	b.release = func() { release(sources) }
}

type cursorFeed struct {
	cursor point.Cursor[point.Series]
	writer *block.Writer[point.Series]
}

func (f cursorFeed) Step(rows int64) (done bool, err error) {
	for rows > 0 && err == nil {
		var series *point.Series
		series, err = f.cursor.Next()
		if series == nil {
			return err == nil, err
		}
		rows, err = rows-int64(len(series.Times)), f.writer.Add(series)
	}
	return false, err
}

// Close leaves the cursor to the build.
func (cursorFeed) Close() {}

// write makes and stages a build's block, unless it has no points.
func (s *Shelf) write(b *build) (made []catalog.Block, err error) {
	defer b.release()
	file, err := disk.CreateSealed(s.cfg.FS, s.cfg.Dir, b.label())
	if err != nil {
		return nil, err
	}
	info, err := s.fill(block.NewWriter[point.Series](file, s.cfg.Fields), b)
	if err != nil || info.Rows == 0 {
		file.Abandon()
		return nil, err
	}
	name, err := file.Seal()
	if err != nil {
		return nil, err
	}
	entry, err := s.stage(name)
	entry.Mixed = b.mixed
	return []catalog.Block{entry}, err
}

func (s *Shelf) fill(w *block.Writer[point.Series], b *build) (block.Info, error) {
	job := s.cfg.Scheduler.Begin(sched.Upkeep, b.within)
	defer job.End()
	feed := b.feed(w)
	defer feed.Close()
	for {
		if err := s.cfg.Stopped(); err != nil {
			return block.Info{}, err
		}
		if !s.cfg.Group.Leading() {
			return block.Info{}, catalog.ErrOvertaken
		}
		switch done, err := feed.Step(s.cfg.Limits.StepRows); {
		case err != nil:
			return block.Info{}, err
		case done:
			return w.Close()
		}
		job.Yield()
	}
}
