package intake

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/jsonreading"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

var converters = sync.Pool{New: func() any { return new(jsonreading.Converter) }}

// convert replaces a body of JSON by line protocol, with a line for each reading. So the numbers in an answer are those of the readings.
func (s *source) convert(meterTag string, fields []string) *Fault {
	w := s.write
	c := converters.Get().(*jsonreading.Converter)
	defer converters.Put(c)
	c.MeterTag, c.Fields, c.Unit = meterTag, fields, w.Unit
	var lines Body
	var causes []error
	var err error
	lines.grow(len(w.Bytes))
	lines.Bytes, err = c.Append(lines.Bytes, w.Bytes, func(reading int, cause error) {
		s.unconverted.Lines.Add(uint32(reading))
		if !slices.Contains(causes, cause) {
			causes = append(causes, cause)
			s.unconverted.Detail = joinDetails(s.unconverted.Detail, fmt.Sprintf("line %d: %v", reading, cause))
		}
	})
	w.Release()
	w.Body = lines
	if err != nil {
		return &Fault{http.StatusBadRequest, fmt.Sprintf("the body is not JSON: %.200v", err)}
	}
	return nil
}

// lineUnit returns that of the timestamps in the write's lines.
func (w *Write) lineUnit() time.Duration {
	if w.JSON {
		return time.Nanosecond
	}
	return w.Unit
}

// withUnconverted adds to a result the readings that could not be made lines, which the router has taken for blank ones.
func (s *source) withUnconverted(result router.Result) router.Result {
	unconverted := s.unconverted
	isWhole := func(r router.Refusal) bool { return r.Lines == nil }
	if unconverted.Lines == nil || slices.ContainsFunc(result.Refused, isWhole) {
		return result
	}
	s.router.CountInvalid(unconverted.Lines.Len())
	unconverted.Reason = point.Invalid
	i := slices.IndexFunc(result.Refused, func(r router.Refusal) bool { return r.Reason == point.Invalid })
	if i < 0 {
		result.Refused = append(result.Refused, unconverted)
		return result
	}
	invalid := &result.Refused[i]
	invalid.Lines.AddAll(unconverted.Lines)
	invalid.Detail = joinDetails(invalid.Detail, unconverted.Detail)
	return result
}

func joinDetails(first, second string) string {
	if first == "" {
		return second
	}
	return first + ". " + second
}
