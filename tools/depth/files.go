package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// patternColumns is a pattern as the writers take it, twice over, so that a month from any place is one slice.
type patternColumns struct {
	values  [3][]point.Value
	buckets [3]point.FieldSummaries
}

func (f *forgery) columns() *[patterns]patternColumns {
	all := new([patterns]patternColumns)
	for p := range all {
		for field := range all[p].values {
			values := &all[p].values[field]
			for _, report := range slices.Repeat(f.reports[p], 2) {
				*values = append(*values, point.FromDecimal(int64(report[field]), fleet.Decimals[field]))
			}
			for bucket := range slices.Chunk(*values, bucketReports) {
				var total block.Total
				total.Add(bucket)
				total.AppendTo(&all[p].buckets[field])
			}
		}
	}
	return all
}

// groupWriter writes one group's part of the forged backup.
type groupWriter struct {
	*forgery
	columns  *[patterns]patternColumns
	labour   *objstore.Labour
	folder   string
	stays    []stay
	manifest catalog.Manifest
	times    []int64
}

// run is the time for which a meter was in one partition.
type run struct {
	meter     int
	partition uint32
	from, to  int64
}

// write lays the files out as a cluster with the default settings would have merged them.
func (w *groupWriter) write() (err error) {
	var to int64
	for from := w.Start; from < w.Below && err == nil; from = to {
		segments := w.Segments
		if to = point.AlignDown(from, monthWidth) + monthWidth; to > w.Below {
			to, segments = from+dayWidth, 1
		}
		err = w.writeWindow(from, to, segments)
	}
	for from := w.HotFrom; from < w.Sealed && err == nil; from = to {
		for _, span := range []int64{8 * hourWidth, hourWidth, bucketWidth} {
			if to = point.AlignDown(from, span) + span; to <= w.Sealed {
				break
			}
		}
		err = w.writeBlock(from, to)
	}
	name := objstore.ManifestName(w.folder, catalog.Stamp{Revision: w.manifest.Revision}, w.Below)
	return errors.Join(err, w.labour.Bucket.PutNew(name, w.manifest.Encode()))
}

// runs returns the group's runs within a range, in order of meter and then of time.
func (w *groupWriter) runs(from, to int64) (runs []run) {
	for _, s := range w.stays {
		for meter := s.first; meter < s.end && s.From < to && from < s.Until; meter++ {
			runs = append(runs, run{meter, uint32(s.ID), max(from, s.From), min(to, s.Until, w.endOf(meter))})
		}
	}
	slices.SortStableFunc(runs, func(a, b run) int { return a.meter - b.meter })
	return slices.DeleteFunc(runs, func(r run) bool { return r.from >= r.to })
}

// stamps returns the run's times that lie an offset after each multiple of a gap. They are valid until the next call.
func (w *groupWriter) stamps(r run, gap, offset int64) []int64 {
	w.times = w.times[:0]
	for t := r.from; t < r.to; t += gap {
		w.times = append(w.times, t+offset)
	}
	return w.times
}

func (w *groupWriter) writeWindow(from, to int64, segments int) error {
	runs := w.runs(from, to)
	for start, size := "", (len(runs)+segments-1)/segments; len(runs) > 0; {
		n := min(size, len(runs))
		for n < len(runs) && runs[n].meter == runs[n-1].meter {
			n++
		}
		s := catalog.Segment{From: from, To: to, Start: start}
		if n < len(runs) {
			s.End = w.id(runs[n].meter)
		}
		if err := w.writeSegment(s, runs[:n]); err != nil {
			return err
		}
		runs, start = runs[n:], s.End
	}
	return nil
}

func (w *groupWriter) writeSegment(s catalog.Segment, runs []run) error {
	var file bytes.Buffer
	writer := summary.NewWriter(&file, summary.Window{From: s.From, To: s.To, Bucket: bucketWidth})
	if w.Kinds {
		writer.Kinds = []point.FieldKind{load: {Quantity: point.Power}}
	}
	err := w.eachPiece(runs, writer.Add)
	info, closeErr := writer.Close()
	s.Tiled, s.Rows, s.SummaryBytes = true, info.Rows, info.Size
	s.Name, s.Points = w.nameOf(&file, s.To), int64(bucketReports)*s.Rows
	w.manifest.Segments = append(w.manifest.Segments, s)
	return errors.Join(err, closeErr, w.put(objstore.FileOf[point.Summaries](s), &file))
}

// eachPiece visits the summaries of each run.
func (w *groupWriter) eachPiece(runs []run, visit func(*point.Summaries) error) error {
	for _, r := range runs {
		piece := point.Summaries{Meter: []byte(w.id(r.meter)), Times: w.stamps(r, bucketWidth, int64(block.Rest))}
		a := placeOf(r.meter, r.from)
		b := a + len(piece.Times)
		for _, f := range w.columns[r.meter%patterns].buckets {
			piece.Counts = f.Counts[a:b]
			piece.Fields = append(piece.Fields, point.FieldSummaries{Counts: f.Counts[a:b], Min: f.Min[a:b], Max: f.Max[a:b], Sum: f.Sum[a:b]})
		}
		for t := r.from; w.Kinds && t < r.to; t += bucketWidth {
			piece.Fields[load].Flows = append(piece.Fields[load].Flows, w.flowOf(r.meter, t))
		}
		if err := visit(&piece); err != nil {
			return err
		}
	}
	return nil
}

func (w *groupWriter) writeBlock(from, to int64) error {
	var file bytes.Buffer
	writer := block.NewWriter[point.Series](&file, len(fieldNames))
	for _, r := range w.runs(from, to) {
		piece := point.Series{Meter: []byte(w.id(r.meter)), Partition: r.partition, Times: w.stamps(r, reportGap, phaseOf(r.meter))}
		for _, values := range w.columns[r.meter%patterns].values {
			piece.Values = append(piece.Values, values[placeOf(r.meter, r.from)*bucketReports:][:len(piece.Times)])
		}
		if err := writer.Add(&piece); err != nil {
			return err
		}
	}
	info, err := writer.Close()
	if err != nil || info.Rows == 0 {
		return err
	}
	b := catalog.Block{Name: disk.NameOf(fmt.Sprintf("block-%d-%d", from, to), file.Bytes()), From: info.From, To: info.To, Points: info.Rows, Bytes: info.Size}
	copied := catalog.Copy{Block: b, Object: w.nameOf(&file, b.To)}
	w.manifest.Blocks, w.manifest.Copies = append(w.manifest.Blocks, b), append(w.manifest.Copies, copied)
	return w.put(objstore.FileOfCopy(copied), &file)
}

func (w *groupWriter) nameOf(file *bytes.Buffer, until int64) string {
	return objstore.SegmentName(w.folder, catalog.Stamp{Writer: xxhash.Sum64(file.Bytes())}, until)
}

func (w *groupWriter) put(f objstore.File, content *bytes.Buffer) error {
	return w.labour.PutFile(f, func() error { return nil }, func(out io.Writer) error {
		_, err := content.WriteTo(out)
		return err
	})
}
