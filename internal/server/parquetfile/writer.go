// Package parquetfile writes the rows of answers as Parquet. The columns are the same for points and summaries.
package parquetfile

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

const (
	// A row group ends once its cells take groupMemory, or it has groupRows.
	groupMemory, groupRows = 8 << 20, 1 << 20
	// UsualMemory is that of a new Writer: a row group's cells, with room to grow and to be encoded.
	UsualMemory = 13 << 20
	// A column holds footerBytes for each row group until the end.
	footerBytes = 1 << 10

	magic = "PAR1"
)

// Writer writes one file. Until Close that has no footer, so no reader takes it.
type Writer struct {
	// Rounded is set once a time has lost some nanoseconds.
	Rounded bool

	out    io.Writer
	size   int64
	err    error
	footer format.FileMetaData
	owner  string // see Seal

	layout Columns
	// columns hold the open row group, which has grouped rows.
	columns []column
	grouped int
	means   []point.Value
}

// NewWriter returns a Writer that writes each row group to out as it ends.
func NewWriter(out io.Writer, layout Columns) *Writer {
	w := &Writer{out: out, layout: layout, columns: layout.empty()}
	w.footer = format.FileMetaData{
		Version: 2, Schema: schemaOf(w.columns), CreatedBy: "wattshed",
		ColumnOrders: slices.Repeat([]format.ColumnOrder{*textType.ColumnOrder()}, len(w.columns)),
	}
	return w
}

// SetMetadata puts a text into the footer, under a key that it does not have yet.
func (w *Writer) SetMetadata(key, value string) {
	w.footer.KeyValueMetadata = append(w.footer.KeyValueMetadata, format.KeyValue{Key: key, Value: value})
}

// Size returns about how long the file would be if it ended now.
func (w *Writer) Size() int64 {
	const usualCompression = 6
	return w.size + int64(w.held()/usualCompression)
}

// held returns the memory of the open row group's cells.
func (w *Writer) held() (bytes int) {
	for i := range w.columns {
		bytes += w.columns[i].memory()
	}
	return bytes
}

// Memory returns about the most that the Writer holds until its next row group begins.
func (w *Writer) Memory() int {
	return UsualMemory + len(w.footer.RowGroups)*len(w.columns)*footerBytes
}

// A rowEnd returns where one of a run's summaries or figures ends.
type rowEnd = func(r *query.Rows, row int) int64

// Add writes the first n rows of a run.
func (w *Writer) Add(r *query.Rows, n int, end rowEnd) error {
	if n > 0 {
		w.addRows(r, n, end)
	}
	if w.grouped >= groupRows || w.held() >= groupMemory {
		w.endGroup()
	}
	return w.err
}

// write passes bytes on, unless making them or anything before has failed.
func (w *Writer) write(text []byte, err error) {
	if w.err = cmp.Or(w.err, err); w.err == nil {
		_, w.err = w.out.Write(text)
		w.size += int64(len(text))
	}
}

func (w *Writer) endGroup() {
	if w.size == 0 {
		w.write([]byte(magic), nil)
	}
	if w.grouped == 0 {
		return
	}
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	group := format.RowGroup{NumRows: int64(w.grouped), FileOffset: w.size, Columns: make([]format.ColumnChunk, len(w.columns))}
	for i := range w.columns {
		err := e.encode(&w.columns[i], w.grouped, w.size)
		w.write(e.chunk, err)
		w.columns[i].reset()
		group.Columns[i].MetaData, group.TotalByteSize = e.meta, group.TotalByteSize+e.meta.TotalUncompressedSize
	}
	group.TotalCompressedSize = w.size - group.FileOffset
	w.footer.RowGroups, w.footer.NumRows, w.grouped = append(w.footer.RowGroups, group), w.footer.NumRows+group.NumRows, 0
}

// Close writes the rest of the file.
func (w *Writer) Close() error {
	w.endGroup()
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &w.footer)
	if w.owner != "" {
		w.write(sealOf(w.owner, footer), nil)
	}
	w.write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), magic...), err)
	return w.err
}
