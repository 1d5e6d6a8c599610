package parquetfile

import (
	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// figureTypes has a value of the type in which each kind of figure is stored.
var figureTypes = [...]any{query.Number: 0.0, query.Integer: int64(0), query.Flag: false, query.Word: ""}

// setKey sets the columns of the current row's meter or labels.
func (w *Writer) setKey(key []byte) {
	if !w.columns.Labelled {
		if len(key) > 0 {
			w.set(0, parquet.ByteArrayValue(key))
		}
		return
	}
	for i, value := range query.LabelValues(key) {
		w.set(i, parquet.ByteArrayValue(value))
	}
}

// setFigures is setRow for an answer that has Figures.
func (w *Writer) setFigures(r *query.Rows, i int, end func(start int64) int64) {
	figures, first := w.columns.Figures, w.keys
	if figures.Timed {
		w.set(first+timeColumn, parquet.Int64Value(r.Times[i]))
		w.set(first+endColumn, parquet.Int64Value(end(r.Times[i])))
		first += endColumn + 1
	}
	for c, figure := range figures.Columns {
		switch n := r.Values[c][i].Float(); figure.Kind {
		case query.Integer:
			w.set(first+c, parquet.Int64Value(int64(n)))
		case query.Flag:
			w.set(first+c, parquet.BooleanValue(n != 0))
		case query.Word:
			w.set(first+c, parquet.ByteArrayValue([]byte(figure.Words[int(n)])))
		default:
			w.setFigure(first+c, n)
		}
	}
}
