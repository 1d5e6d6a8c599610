package hot

import (
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// leftOut is the files with points that an engine was opened without: blocks, annexes, and runs with their rosters.
type leftOut struct {
	blocks  []string
	annexes []catalog.Annex
	runs    [][2]string
}

// RemainsOfHistory passes on the changes that can still be read in the annexes which the engine was opened without. It returns those that
// may have had more.
func (e *Engine) RemainsOfHistory(visit func(*trail.Change) error) (broken []string, _ error) {
	files := held.Opener{FS: e.cfg.FS, Dir: e.cfg.Dir, Damaged: true}
	defer files.Release()
	for _, a := range e.leftOut.annexes {
		if a.HistoryBytes == 0 {
			continue
		}
		var changes *trail.File
		file, err := files.Open(a.Name)
		if err == nil {
			changes, err = trail.Open(file.Source, a.Bytes, a.HistoryBytes, a.Name)
		}
		if err == nil {
			err = changes.Scan(point.Selector{}).Each(visit)
		}
		if disk.UnlessCorrupt(err) != nil {
			return nil, err
		} else if err != nil {
			broken = append(broken, a.Name)
		}
	}
	return broken, nil
}

// Remains passes on what can still be read of the files that the engine was opened without, until visit fails. A point may come
// more than once, and may have gone cold. It returns the blocks and annexes that gave as many points as the catalog says that they have.
func (e *Engine) Remains(visit annex.Visit) (whole []string, _ error) {
	files := held.Opener{FS: e.cfg.FS, Dir: e.cfg.Dir, Damaged: true}
	defer files.Release()
	for _, name := range e.leftOut.blocks {
		var points int64
		file, err := files.Open(name)
		if err == nil {
			err = block.Remains(file.Source, file.Size, e.cfg.Fields, func(series *point.Series) error {
				points += int64(len(series.Times))
				return visit(series, point.Version{})
			})
		}
		if disk.UnlessCorrupt(err) != nil {
			return nil, err
		}
		// The count of a block that reaches into cold time is of its hot points alone.
		c := e.Catalog()
		if slices.ContainsFunc(c.Blocks, func(b catalog.Block) bool {
			return b.Name == name && b.From >= c.Below && !b.Uncounted && b.Points == points
		}) {
			whole = append(whole, name)
		}
	}
	for _, a := range e.leftOut.annexes {
		var rows int64
		file, err := files.Open(a.Name)
		if err == nil {
			rows, err = annex.Remains(file.Source, file.Size, e.cfg.Fields, visit)
		}
		if disk.UnlessCorrupt(err) != nil {
			return nil, err
		}
		if rows == a.Points+a.Amends {
			whole = append(whole, a.Name)
		}
	}
	for _, pair := range e.leftOut.runs {
		var reader *run.Run
		_, roster, err := held.Open(&files, pair[1], run.OpenDamagedRoster)
		if err == nil {
			_, reader, err = held.Open(&files, pair[0], func(source io.ReaderAt, size int64, where string) (*run.Run, error) {
				return run.OpenDamaged(source, size, where, roster)
			})
		}
		if err == nil {
			err = reader.Remains(point.MaxFields, func(series *point.Series) error { return visit(series, point.Version{}) })
		}
		if disk.UnlessCorrupt(err) != nil {
			return nil, err
		}
	}
	return whole, nil
}
