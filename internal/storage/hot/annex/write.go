package annex

import (
	"bytes"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// rowWriter writes an annex. It takes rows in order of meter, time and posting. Their Fields name only the points' own columns,
// and all of mostHidden follow those.
type rowWriter struct {
	file           *block.Writer[block.Columns]
	fields         int
	rows           block.Columns // those of the last meter that the file has yet to get
	one            block.Columns
	lone           []point.Value
	points, amends int64

	// These are for a merge. doubled counts the rows that were posted as new points, though an earlier row has their point.
	erasures       catalog.ErasureTable
	previous, next wholeRow
	doubled        int64
}

// newRowWriter starts an annex that will have at most mostRows.
func newRowWriter(out io.Writer, fields int, mostRows int64) *rowWriter {
	file := block.NewWriter[block.Columns](out, fields+hiddenBeside(fields))
	file.SetOverlap(overlapOf(fields), fields)
	file.ExpectAtMost(mostRows)
	return &rowWriter{file: file, fields: fields}
}

// addPoint takes one whole point of a new posting, which has the fields in own.
func (w *rowWriter) addPoint(meter []byte, partition uint32, time int64, values []point.Value, own, prior point.FieldSet, version point.Version, posted int64) {
	one := &w.one
	if !bytes.Equal(meter, w.rows.Meter) { // The first row of a meter, which is often its only one, is made in place.
		w.flush(true)
		one = &w.rows
	}
	one.Meter, one.Partition, one.Times, one.Fields = append(one.Meter[:0], meter...), partition, append(one.Times[:0], time), own
	one.Columns = column.Resized(one.Columns, own.Len()+mostHidden)
	rest := one.Columns
	put := func(n int64, scale int) {
		rest[0].Integers, rest[0].Scale, rest = append(rest[0].Integers[:0], n), scale, rest[1:]
	}
	for field := range own.All() {
		if n, scale, ok := values[field].Decimal(); ok {
			put(n, scale)
		} else {
			put(int64(values[field]), column.AsValues)
		}
	}
	first, second := version.Halves()
	for _, n := range [mostHidden]int64{
		postedColumn: posted, versionColumn: first, laterVersionColumn: second,
		priorColumn: int64(prior & point.FirstFields(priorBits)), laterPriorColumn: int64(prior >> priorBits),
	} {
		put(n, 0)
	}
	if one != &w.rows {
		w.add(one)
	}
}

// addLone is addPoint for the only point of its meter, if an ordinary write has made that. It adds nothing and reports false if the
// point is unusual.
func (w *rowWriter) addLone(meter []byte, partition uint32, time int64, values []point.Value, posted int64) bool {
	if w.fields > priorBits {
		return false
	}
	w.flush(true)
	lone, columns := w.lone[:0], point.FieldSet(0).With(postedColumn).With(priorColumn)<<w.fields
	for field, value := range values {
		if value != point.Missing {
			lone, columns = append(lone, value), columns.With(field)
		}
	}
	lone = append(lone, number(posted), number(0))
	w.lone = lone
	added := w.file.AddRow(meter, partition, time, columns, w.lone)
	if added {
		w.points++
	}
	return added
}

// add takes whole points. A later version of the last point replaces it, but keeps its prior fields, since those are the
// ones that lie outside the annex. If no value has changed, it keeps its date too.
func (w *rowWriter) add(in *block.Columns) {
	rows, last := &w.rows, len(w.rows.Times)-1
	sameMeter, from := bytes.Equal(in.Meter, rows.Meter), 0
	if sameMeter && rows.Times[last] == in.Times[0] {
		w.previous.read(rows, last)
		if w.next.read(in, 0); w.next.prior() == 0 {
			w.doubled++
		}
		if rows.View(&rows.Points, 0, last); w.next.recover(&w.previous, w.erasures.Of(in.Meter)) {
			rows.Extend(w.next.points(), 0, 1)
		} else {
			rows.Extend(&in.Points, 0, 1)
		}
		for i := priorColumn; i < mostHidden; i++ {
			hiddenOf(rows)[i].Integers[last] = w.previous.hidden[i]
		}
		if w.next.hidden[postedColumn] == unchanged {
			hiddenOf(rows)[postedColumn].Integers[last] = w.previous.hidden[postedColumn]
		}
		from = 1
	}
	if from == len(in.Times) {
		return
	}
	if !sameMeter || in.Partition != rows.Partition || last+1 >= column.MaxRows {
		w.flush(!sameMeter)
		rows.Meter, rows.Partition = append(rows.Meter[:0], in.Meter...), in.Partition
	}
	rows.Extend(&in.Points, from, len(in.Times))
}

func hiddenOf(rows *block.Columns) []column.Scaled {
	return rows.Columns[len(rows.Columns)-mostHidden:]
}

// flush counts the held rows, and gives them to the file. last says that their meter has no more.
func (w *rowWriter) flush(last bool) {
	rows, kept := &w.rows, hiddenBeside(w.fields)
	if len(rows.Times) == 0 {
		return
	}
	hidden := hiddenOf(rows)
	for row, prior := range hidden[priorColumn].Integers {
		if prior|hidden[laterPriorColumn].Integers[row] == 0 {
			w.points++
		} else {
			w.amends++
		}
	}
	present := point.FirstFields(kept)
	if w.fields <= priorBits && slices.Max(hidden[versionColumn].Integers) == 0 {
		hidden[versionColumn], hidden[priorColumn] = hidden[priorColumn], hidden[versionColumn] // Each keeps memory of its own.
		present = point.FieldSet(0).With(postedColumn).With(priorColumn)
		kept = present.Len()
	}
	rows.Fields, rows.Columns = rows.Fields|present<<w.fields, rows.Columns[:len(rows.Columns)-mostHidden+kept]
	// The file keeps its first error for close.
	if last {
		_ = w.file.AddMeter(rows)
	} else {
		_ = w.file.Add(rows)
	}
	rows.Times = rows.Times[:0]
}

func (w *rowWriter) close() (block.Info, error) {
	w.flush(true)
	return w.file.Close()
}

// writeMerged writes the annex that replaces some neighbouring ones, and returns all of its description but the name. Its bytes
// depend only on the postings and on how far they are purged, and not on how the inputs had grouped them. It calls pause now and then, and ends with its error.
func writeMerged(out io.Writer, inputs []*File, purged catalog.Purged, erasures catalog.ErasureTable, pause func() error) (merged catalog.Annex, doubled int64, _ error) {
	merged = catalog.Merged(annexesOf(inputs))
	merged.Purged = merged.Purged.With(purged)
	var mostRows int64
	for _, f := range inputs {
		mostRows += f.whole.Info().Rows
	}
	if slices.ContainsFunc(inputs, func(f *File) bool { return f.history != nil }) {
		out = trail.NewLinker(out, nil)
	}
	w := newRowWriter(out, mostFields(inputs), mostRows)
	w.file.Link()
	w.erasures = erasures
	add := func(in *block.Columns) {
		if in.Times[0] < merged.Purged.Below {
			clearErased(in, merged.Purged, erasures.Of(in.Meter))
		}
		w.add(in)
	}
	if err := eachPausing(mergedRows(inputs, merged.Origin()), pause, add); err != nil {
		return merged, 0, err
	}
	info, err := w.close()
	if err == nil {
		merged.HistoryBytes, err = writeMergedHistory(out, inputs, merged.Purged, erasures, pause)
	}
	merged.Points, merged.Amends, merged.Bytes = w.points, w.amends, info.Size+merged.HistoryBytes
	return merged, w.doubled, err
}

// clearErased gives zeros to the rows that are to be purged. They keep their fields, on which counts and later rows depend.
func clearErased(rows *block.Columns, purged catalog.Purged, erasures catalog.Erasures) {
	hidden := hiddenOf(rows)
	for row, time := range rows.Times {
		version := point.VersionOf(hidden[versionColumn].Integers[row], hidden[laterVersionColumn].Integers[row])
		if !purged.Clears(erasures, time, version.Rank()) {
			continue
		}
		for _, c := range rows.Columns[:len(rows.Columns)-mostHidden] {
			if c.Scale != column.AsValues {
				c.Integers[row] = 0
			} else if c.At(row) != point.Missing {
				c.Integers[row] = int64(point.Zero)
			}
		}
	}
}

// eachPausing passes on a cursor's pieces. It calls pause now and then, and ends with its error.
func eachPausing(c point.Cursor[block.Columns], pause func() error, take func(*block.Columns)) error {
	rows := 0
	return block.Each(c, func(in *block.Columns) error {
		take(in)
		if rows += len(in.Times); rows < pauseRows {
			return nil
		}
		rows = 0
		return pause()
	})
}

func annexesOf(files []*File) (annexes []catalog.Annex) {
	for _, f := range files {
		annexes = append(annexes, f.Annex)
	}
	return annexes
}
