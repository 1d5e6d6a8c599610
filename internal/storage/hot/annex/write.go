package annex

import (
	"bytes"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// rowWriter writes an annex a row at a time, in order of meter, time and posting.
type rowWriter struct {
	file           *block.Writer[point.Series]
	fields         int
	rows           point.Series // those of the last meter that the file has yet to get
	points, amends int64
}

func newRowWriter(out io.Writer, fields int) *rowWriter {
	columns := fields + HiddenColumns
	return &rowWriter{file: block.NewWriter[point.Series](out, columns), fields: fields, rows: point.Series{Values: make([][]point.Value, columns)}}
}

// add takes a whole point. A later version of the last point replaces it, but keeps its prior fields, since those are the
// ones that lie outside the annex.
func (w *rowWriter) add(meter []byte, partition uint32, time int64, values []point.Value, posted int64, prior point.FieldSet) {
	rows, last := &w.rows, len(w.rows.Times)-1
	sameMeter := bytes.Equal(meter, rows.Meter)
	if sameMeter && rows.Times[last] == time {
		for field, value := range values {
			rows.Values[field][last] = value
		}
		rows.Values[w.fields+postedColumn][last] = number(posted)
		return
	}
	if !sameMeter || partition != rows.Partition || last+1 >= column.MaxRows {
		_ = w.file.Add(rows) // The file keeps its first error for close.
		reset(rows, &point.Series{Meter: meter, Partition: partition})
	}
	rows.Times = append(rows.Times, time)
	for field, value := range values {
		rows.Values[field] = append(rows.Values[field], value)
	}
	hidden := rows.Values[w.fields:]
	hidden[postedColumn], hidden[priorColumn] = append(hidden[postedColumn], number(posted)), append(hidden[priorColumn], number(int64(prior)))
	if prior == 0 {
		w.points++
	} else {
		w.amends++
	}
}

func (w *rowWriter) close() (block.Info, error) {
	_ = w.file.Add(&w.rows) // Close returns the error.
	return w.file.Close()
}

// writeMerged writes the annex that replaces some neighbouring ones, and returns all of its description but the name. Its bytes
// depend only on the postings, and not on how the inputs had grouped them. It calls pause now and then, and ends with its error.
func writeMerged(out io.Writer, inputs []*File, pause func() error) (catalog.Annex, error) {
	merged, fields := catalog.Merged(annexesOf(inputs)), inputs[0].fields()
	var cursors []cursor
	for _, f := range inputs {
		cursors = append(cursors, f.postedAfter(merged.PostedFrom))
	}
	w, values, rows := newRowWriter(out, fields), make([]point.Value, fields), 0
	err := block.Each(block.Merge(cursors...), func(in *point.Series) error {
		hidden := in.Values[fields:]
		for row, time := range in.Times {
			for field := range values {
				values[field] = in.Values[field][row]
			}
			w.add(in.Meter, in.Partition, time, values, numberIn(hidden[postedColumn][row]), point.FieldSet(numberIn(hidden[priorColumn][row])))
		}
		if rows += len(in.Times); rows < pauseRows {
			return nil
		}
		rows = 0
		return pause()
	})
	if err != nil {
		return merged, err
	}
	info, err := w.close()
	merged.Points, merged.Amends, merged.Bytes = w.points, w.amends, info.Size
	return merged, err
}

// postedAfter returns all the file's rows, with their posted times counted from an earlier one.
func (f *File) postedAfter(origin int64) cursor {
	shift := (f.PostedFrom - origin) / catalog.PostedUnit
	return &mapped{f.reader.Scan(everything), func(in *point.Series) *point.Series {
		posted := in.Values[f.fields()+postedColumn]
		for row, v := range posted {
			posted[row] = number(numberIn(v) + shift)
		}
		return in
	}}
}

func annexesOf(files []*File) (annexes []catalog.Annex) {
	for _, f := range files {
		annexes = append(annexes, f.Annex)
	}
	return annexes
}
