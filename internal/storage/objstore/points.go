package objstore

import (
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Snapshot is a group's state at one position in its log.
type Snapshot interface {
	Catalog() *catalog.Catalog
	// Scan returns the hot points, each once.
	Scan(point.Selector) point.Cursor[point.Series]
	// ScanOnTime is Scan without what the annexes add, and CountLate counts the points of some time that are in annexes alone.
	ScanOnTime(point.Selector) point.Cursor[point.Series]
	CountLate(from, to int64, job *sched.Job) (int64, error)
	// CopyBlock writes the bytes of one of the catalog's blocks or annexes, and then checks them.
	CopyBlock(w io.Writer, name string) error
	Release()
}

// CountedPoints counts the points of a cursor, and lets other work run between its pieces.
type CountedPoints struct {
	point.Cursor[point.Series]
	Job   *sched.Job
	Count int64
}

func (c *CountedPoints) Next() (*point.Series, error) {
	c.Job.Yield()
	piece, err := c.Cursor.Next()
	if piece != nil {
		c.Count += int64(len(piece.Times))
	}
	return piece, err
}

// WriteAll returns a function that writes a cursor's pieces as one block file.
func WriteAll[T block.Piece](cursor point.Cursor[T], fields int) func(io.Writer) (block.Info, error) {
	return func(out io.Writer) (block.Info, error) {
		w := block.NewWriter[T](out, fields)
		if err := w.AddAll(cursor); err != nil {
			return block.Info{}, err
		}
		return w.Close()
	}
}

// ErrNoRows keeps a file without rows out of the bucket.
var ErrNoRows = errors.New("the file has no rows")
