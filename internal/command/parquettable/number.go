package parquettable

import (
	"math"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A numberer returns the Value that the text of a stored number would be read as, without spelling it. It returns 0 to leave that to the text.
type numberer func(parquet.Value) point.Value

// numbererOf returns nil for a type whose values are always read from their text.
func numbererOf(t parquet.Type) numberer {
	scale := 0
	if logical := t.LogicalType(); logical != nil {
		if decimal, ok := logical.Value.(*format.DecimalType); ok {
			scale = int(decimal.Scale)
		} else if integer, ok := logical.Value.(*format.IntType); !ok || !integer.IsSigned {
			return nil
		}
	}
	switch kind := t.Kind(); {
	case kind == parquet.Double:
		return fromDouble
	case kind == parquet.Float:
		return fromFloat
	case kind != parquet.Int32 && kind != parquet.Int64 || scale < 0 || scale > point.MaxScale:
		return nil
	}
	return func(v parquet.Value) point.Value {
		if n := integerOf(v); -point.MantissaLimit < n && n < point.MantissaLimit {
			return point.FromDecimal(n, scale)
		}
		return 0
	}
}

func fromDouble(v parquet.Value) point.Value {
	if f := v.Double(); math.Abs(f) <= math.MaxFloat64 {
		return point.FromFloat(f)
	}
	return 0
}

// fromFloat finds the decimal of up to six digits that gives a 32-bit float. No two of those give the same one, so it is the shortest.
func fromFloat(v parquet.Value) point.Value {
	const sixDigits = 1e6
	f := v.Float()
	for scale := range point.MaxScale + 1 {
		unit := float64(point.Pow10[scale])
		n := math.RoundToEven(float64(f) * unit)
		if !(math.Abs(n) < sixDigits) {
			break
		} else if math.Float32bits(float32(float64(int64(n))/unit)) == math.Float32bits(f) {
			return point.FromDecimal(int64(n), scale)
		}
	}
	return 0
}
