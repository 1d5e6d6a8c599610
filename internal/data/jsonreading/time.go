package jsonreading

import (
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// maxTimeBytes is more than any time needs, and keeps exact arithmetic cheap.
const maxTimeBytes = 48

func (c *Converter) setTime(value jsontext.Value) error {
	if len(c.stamp) > 0 {
		return errNoTime
	}
	text := []byte(value)
	if value.Kind() == '"' {
		text, _ = c.unquote(value) // What is not UTF-8 is no time either.
	}
	if len(text) > maxTimeBytes {
		return errTime
	}
	nanos, ok := nanosOf(text, c.Unit)
	if !ok {
		return errTime
	}
	c.stamp = strconv.AppendInt(c.stamp, nanos, 10)
	return nil
}

// nanosOf reads a time exactly. A float64 cannot hold nanoseconds, and a point's time is its identity.
func nanosOf(written []byte, unit time.Duration) (nanos int64, ok bool) {
	if t := (time.Time{}); len(written) > len("2006-") && written[len("2006")] == '-' && t.UnmarshalText(written) == nil {
		return t.UnixNano(), t.Unix() >= 0 && time.Unix(0, t.UnixNano()).Equal(t)
	}
	if count, err := strconv.ParseInt(string(written), 10, 64); err == nil {
		return count * int64(unit), 0 <= count && count <= math.MaxInt64/int64(unit)
	}
	text := string(written)
	// The rough value bounds the exponent.
	if rough, err := strconv.ParseFloat(text, 64); err != nil || !(1 <= rough && rough <= math.MaxInt64) {
		return 0, false
	}
	count, ok := new(big.Rat).SetString(text)
	if !ok {
		return 0, false
	}
	count.Mul(count, big.NewRat(int64(unit), 1))
	return count.Num().Int64(), count.IsInt() && count.Num().IsInt64()
}
