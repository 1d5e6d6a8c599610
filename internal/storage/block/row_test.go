package block

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestLoneRowsMakeTheSameFileAsPieces(t *testing.T) {
	const fields, meters = 5, 6000
	random := rand.New(rand.NewPCG(1, 2))
	var byRow, byPiece bytes.Buffer
	rows, pieces := NewWriter[point.Series](&byRow, fields), NewWriter[point.Series](&byPiece, fields)
	rows.WithoutTotals()
	pieces.WithoutTotals()
	taken := 0
	for meter := range meters {
		piece := point.Series{Meter: fmt.Appendf(nil, "m%06d", meter), Partition: uint32(meter / 100), Times: []int64{random.Int64N(1 << 50)}}
		var own point.FieldSet
		var values []point.Value
		for field := range fields {
			value := point.FromDecimal((random.Int64N(point.MantissaLimit)-point.MantissaLimit/2)>>random.IntN(46), random.IntN(4))
			switch kind := random.IntN(30); {
			case kind == 0:
				value = point.FromFloat(random.Float64())
			case kind == 1:
				value = point.FromDecimal(1, point.MaxScale)
			case kind < 8 && field > 0:
				value = point.Missing
			}
			if piece.Values = append(piece.Values, []point.Value{value}); value != point.Missing {
				own, values = own.With(field), append(values, value)
			}
		}
		err := pieces.Add(&piece)
		if rows.AddRow(piece.Meter, piece.Partition, piece.Times[0], own, values) {
			taken++
		} else if err == nil {
			err = rows.Add(&piece)
		}
		if err != nil || rows.AddRow(piece.Meter, piece.Partition, piece.Times[0]+1, own, values) {
			t.Fatalf("meter %d was refused with %v, or taken twice", meter, err)
		}
	}
	one, _ := rows.Close()
	other, _ := pieces.Close()
	if one != other || !bytes.Equal(byRow.Bytes(), byPiece.Bytes()) || taken < meters/10 {
		t.Errorf("with %d lone rows the file is %+v, and with none %+v", taken, one, other)
	}
}
