package objstore

import (
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Snapshot is a group's state at one position in its log.
type Snapshot interface {
	Catalog() *catalog.Catalog
	// Fields returns at least as many fields as any of the points has.
	Fields() int
	// Scan returns the hot points, each once.
	Scan(point.Selector) point.Cursor[point.Series]
	// ScanColumns is Scan for sealed time, with the points in the form that costs least.
	ScanColumns(point.Selector) point.Cursor[block.Columns]
	// ScanOnTime is Scan without what the annexes add, and CountLate counts the points of some time that are in annexes alone.
	ScanOnTime(point.Selector) point.Cursor[point.Series]
	CountLate(from, to int64, job *admit.Job) (int64, error)
	// CountHidden counts the points of some time that Scan leaves out, since they are erased.
	CountHidden(from, to int64, job *admit.Job) (int64, error)
	// History yields the changes that annexes have of the selected meters. It may give erased ones, and those of other times.
	History(point.Selector) trail.Cursor
	// CopyBlock writes the bytes of one of the catalog's blocks or annexes, and then checks them.
	CopyBlock(w io.Writer, name string) error
	// Prove checks each file with points of some time against its name.
	Prove(from, to int64, job *admit.Job) error
	Release()
}

// Yielding lets other work run between the pieces of a cursor.
func Yielding[T any](cursor point.Cursor[T], job *admit.Job) point.Cursor[T] {
	return yielding[T]{cursor, job}
}

type yielding[T any] struct {
	point.Cursor[T]
	job *admit.Job
}

func (y yielding[T]) Next() (*T, error) {
	y.job.Yield()
	return y.Cursor.Next()
}

// WriteAll returns a function that writes a cursor's pieces as one block file.
func WriteAll[T block.Raw](cursor point.Cursor[T], fields int) func(io.Writer) (block.Info, error) {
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
