package hot

import (
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// leftOut is the files with points that an engine was opened without: blocks, and runs with their rosters.
type leftOut struct {
	blocks []string
	runs   [][2]string
}

// Remains passes on what can still be read of the files that the engine was opened without, until visit fails. A point may come
// more than once, and may have gone cold.
func (e *Engine) Remains(visit func(*point.Series) error) error {
	files := held.Opener{FS: e.cfg.FS, Dir: e.cfg.Dir}
	defer files.Release()
	for _, name := range e.leftOut.blocks {
		_, reader, err := held.Open(&files, name, func(source io.ReaderAt, size int64, where string) (*block.Reader[point.Series], error) {
			return block.Open[point.Series](source, size, where, e.cfg.Shared.cache)
		})
		if err == nil {
			err = reader.Remains(visit)
		}
		if disk.UnlessCorrupt(err) != nil {
			return err
		}
	}
	for _, pair := range e.leftOut.runs {
		var reader *run.Run
		_, roster, err := held.Open(&files, pair[1], run.OpenRoster)
		if err == nil {
			_, reader, err = held.Open(&files, pair[0], func(source io.ReaderAt, size int64, where string) (*run.Run, error) {
				return run.Open(source, size, where, roster, e.cfg.Fields)
			})
		}
		if err == nil {
			err = reader.Remains(visit)
		}
		if disk.UnlessCorrupt(err) != nil {
			return err
		}
	}
	return nil
}
