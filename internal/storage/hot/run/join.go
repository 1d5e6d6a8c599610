package run

import (
	"io"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Joiner writes the points of several runs as one run, in steps.
type Joiner struct {
	scan   *Scan
	writer *Writer
	rows   Rows
}

// NewJoiner starts on runs that share a roster, with the oldest first. They must stay open.
func NewJoiner(out io.Writer, runs []*Run) *Joiner {
	fields := runs[0].fields
	return &Joiner{NewScan(runs, point.Selector{To: math.MaxInt64}), NewWriter(out, fields, runs[0].Roster.Len()), NewRows(fields)}
}

// Step moves about the given number of points, and reports whether the run is whole.
func (j *Joiner) Step(points int) (done bool, err error) {
	for ; points > 0; points -= j.rows.Len() {
		id, err := j.scan.Next()
		if err != nil {
			return false, err
		}
		if id == nil {
			return true, j.writer.Close()
		}
		j.rows.Reset()
		if err := j.scan.Collect(&j.rows); err != nil {
			return false, err
		}
		j.rows.Settle()
		j.writer.Add(j.scan.rank, &j.rows, 0, j.rows.Len())
	}
	return false, j.writer.file.err
}
