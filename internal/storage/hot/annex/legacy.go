package annex

import (
	"bytes"
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Before cluster.Format4, a posting could overlook a newly added field in the point's previous row. Its row then hides that value,
// and is counted as a new point if the other had no further field. It is known by its prior fields, which lack the overlooked one.
// A merge of the two rows makes the point whole.

// checkWithin is how long the search for such rows may give way to other work.
const checkWithin = 10 * time.Second

// A wholeRow is a copy of one row, in the form that a rowWriter takes.
type wholeRow struct {
	time   int64
	fields point.FieldSet
	values [point.MaxFields]point.Value // of those fields
	hidden [mostHidden]int64
}

func (r *wholeRow) read(rows *block.Columns, row int) {
	r.time, r.fields = rows.Times[row], 0
	columns := rows.Columns
	for field := range rows.Fields.All() {
		if r.values[field], columns = columns[0].At(row), columns[1:]; r.values[field] != point.Missing {
			r.fields = r.fields.With(field)
		}
	}
	for i, c := range columns {
		r.hidden[i] = c.Integers[row]
	}
}

func (r *wholeRow) points() *column.Points {
	p := &column.Points{Times: []int64{r.time}, Fields: r.fields}
	for field := range r.fields.All() {
		p.Columns = append(p.Columns, column.Scaled{Integers: []int64{int64(r.values[field])}, Scale: column.AsValues})
	}
	for _, n := range r.hidden {
		p.Columns = append(p.Columns, column.Scaled{Integers: []int64{n}})
	}
	return p
}

func (r *wholeRow) prior() point.FieldSet {
	return point.FieldSet(r.hidden[priorColumn]) | point.FieldSet(r.hidden[laterPriorColumn])<<priorBits
}

func (r *wholeRow) rank() uint64 {
	return point.VersionOf(r.hidden[versionColumn], r.hidden[laterVersionColumn]).Rank()
}

// overlooked returns the fields of the point's previous row that r was not compared with.
func (r *wholeRow) overlooked(previous *wholeRow) point.FieldSet { return previous.fields &^ r.prior() }

// recover gives r the values that it hides in the point's previous row, and reports whether there are any. erasures are those of its
// meter. An erased value is not carried into a row that outranks its erasure.
func (r *wholeRow) recover(previous *wholeRow, erasures catalog.Erasures) bool {
	hidden := r.overlooked(previous) &^ r.fields
	if hidden == 0 || erasures.Hide(r.time, previous.rank()) && !erasures.Hide(r.time, r.rank()) {
		return false
	}
	for field := range hidden.All() {
		r.fields, r.values[field] = r.fields.With(field), previous.values[field]
	}
	if previous.rank() > r.rank() {
		copy(r.hidden[versionColumn:priorColumn], previous.hidden[versionColumn:])
	}
	return true
}

// check has the leader merge the annexes among which a row has overlooked another, or else record that there are none.
func (s *Set) check(editor *catalog.Editor) (worked bool, err error) {
	c, v := editor.Catalog(), s.Hold()
	defer v.Release()
	job := s.cfg.Scheduler.Begin(admit.Upkeep, checkWithin)
	first, end, err := findOverlooked(v.Files, func() error {
		job.Yield()
		return s.leads(editor)
	})
	job.End()
	if err != nil {
		return false, err
	}
	if first >= end {
		_, err = editor.Propose(catalog.Edit{Kind: catalog.CheckAnnexes})
		return true, err
	}
	var inputs []catalog.Annex
	for _, a := range c.Annexes {
		if a.PostedTo > v.Files[first].PostedFrom && a.PostedFrom < v.Files[end-1].PostedTo {
			inputs = append(inputs, a)
		}
	}
	if len(inputs) < 2 {
		return false, nil // They are merged already, and the replica has yet to get that file.
	}
	return s.lead(inputs, catalog.Purged{}, editor)
}

// findOverlooked returns the range of the files that has every row which has overlooked another, and those others.
func findOverlooked(files []*File, pause func() error) (first, end int, err error) {
	var cursors []point.Cursor[block.Columns]
	for i, f := range files {
		cursors = append(cursors, numbered{f.reposted(block.AsColumns(f.whole).Scan(everything), f.Origin(), math.MaxInt64), int64(i)})
	}
	var meter []byte
	var previous, next wholeRow
	first = len(files)
	err = eachPausing(block.Merge(cursors...), pause, func(in *block.Columns) {
		if in.Times[0] == previous.time && bytes.Equal(in.Meter, meter) {
			if next.read(in, 0); next.overlooked(&previous) != 0 {
				first, end = min(first, int(previous.hidden[postedColumn])), max(end, int(next.hidden[postedColumn])+1)
			}
		}
		meter = append(meter[:0], in.Meter...)
		previous.read(in, len(in.Times)-1)
	})
	return first, end, err
}

// numbered yields a file's rows with its number in the place of their posted times.
type numbered struct {
	point.Cursor[block.Columns]
	number int64
}

func (n numbered) Next() (*block.Columns, error) {
	in, err := n.Cursor.Next()
	for row := 0; in != nil && row < len(in.Times); row++ {
		hiddenOf(in)[postedColumn].Integers[row] = n.number
	}
	return in, err
}
