package sealed

import (
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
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

	feed    func(io.Writer) feed // nil if there is no block to make
	release func()               // lets go of the sources
	files   []*held.File         // of the sources
}

// feed writes a block a step at a time.
type feed struct {
	step   func(rows int64) (done bool, err error)
	finish func() (block.Info, error)
	close  func()
}

func (b *build) label() string {
	if b.name != "" {
		return disk.LabelOf(b.name)
	}
	return fmt.Sprintf("block-%d-%d%s", b.from, b.to, b.suffix)
}

// scan has the block made of the points of its time, which have at most so many fields.
func scan[T point.Series | block.Columns](b *build, fields int, source func(point.Selector) point.Cursor[T]) {
	cursor := source(point.Selector{From: b.from, To: b.to, Fields: fields})
	b.feed = func(out io.Writer) feed {
		w := block.NewWriter[T](out, fields)
		w.Link()
		return feed{func(rows int64) (bool, error) { return w.AddSome(cursor, rows) }, w.Close, func() {}}
	}
	b.release = cursor.Close
}

// scanWindow has the block made of the points of its time that a snapshot of the open window has.
func (b *build) scanWindow(points window.Snapshot) {
	b.files = points.Files()
	scan(b, max(1, points.Fields()), points.ScanColumns)
}

// compact has the block made of other blocks.
func (b *build) compact(sources []*Block) {
	var readers []*block.Reader[block.Columns]
	for _, source := range sources {
		source.Retain()
		readers, b.files = append(readers, block.AsColumns(source.Reader)), append(b.files, source.File)
	}
	b.feed = func(out io.Writer) feed {
		w := block.NewWriter[block.Columns](out, block.MostFields(readers))
		w.Link()
		c := block.NewCompaction(w, readers)
		return feed{c.Step, w.Close, c.Close}
	}
	b.release = func() { release(sources) }
}

// write makes and stages a build's block, unless it has no points.
func (s *Shelf) write(b *build) (made []catalog.Block, err error) {
	defer b.release()
	file, err := disk.CreateSealed(s.cfg.FS, s.cfg.Dir, b.label())
	if err != nil {
		return nil, err
	}
	info, err := s.fill(file, b)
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

func (s *Shelf) fill(out io.Writer, b *build) (block.Info, error) {
	job := s.cfg.Scheduler.Begin(admit.Upkeep, b.within)
	defer job.End()
	feed := b.feed(out)
	defer feed.close()
	for {
		if err := s.cfg.Stopped(); err != nil {
			return block.Info{}, err
		}
		if !s.cfg.Group.Leading() {
			return block.Info{}, catalog.ErrOvertaken
		}
		switch done, err := feed.step(s.cfg.Limits.StepRows); {
		case err != nil:
			return block.Info{}, err
		case done:
			info, err := feed.finish()
			// A lone replica has no sounder copy to lose, and damage that the build has not met must not stop it for good.
			if err == nil && !s.cfg.Group.Alone() {
				err = held.Prove(s.cfg.Dir, func() error {
					job.Yield()
					return s.cfg.Stopped()
				}, held.Unlinked(b.files)...)
			}
			return info, err
		}
		job.Yield()
	}
}
