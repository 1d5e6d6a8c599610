package api

import (
	"context"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/server/promql"
)

// sendPromResult writes at most limit series of the result. It spells vectors and matrices itself, because the
// engine's own encoder takes several allocations for each sample.
func sendPromResult(request context.Context, w http.ResponseWriter, result parser.Value, notes promql.Notes, limit int) {
	warnings, infos := notes.Warnings, notes.Infos
	w.Header().Set("Content-Type", "application/json")
	out := newSender(request, w)
	defer out.release()
	out.bytes = append(out.bytes, `{"status":"success","data":{"resultType":"`+result.Type()+`","result":`...)
	series := 0
	switch value := result.(type) {
	case prom.Vector:
		series = sendPromSeries(out, value, limit, func(dst []byte, s *prom.Sample) []byte {
			return appendPromSample(append(appendPromLabels(dst, s.Metric), `,"value":`...), s.T, s.F)
		})
	case prom.Matrix:
		series = sendPromSeries(out, value, limit, appendPromRange)
	default:
		out.bytes = appendJSON(out.bytes, value)
	}
	out.bytes = append(out.bytes, '}')
	if series > limit {
		warnings = append(warnings, truncatedWarning)
	}
	if len(warnings) > 0 {
		out.bytes = appendJSON(append(out.bytes, `,"warnings":`...), warnings)
	}
	if len(infos) > 0 {
		out.bytes = appendJSON(append(out.bytes, `,"infos":`...), infos)
	}
	out.bytes = append(out.bytes, "}\n"...)
	out.finish(true)
}

// sendPromSeries writes a list of the first series, and returns how many there are in all.
func sendPromSeries[T any](out *sender, series []T, limit int, appendMembers func([]byte, *T) []byte) int {
	out.bytes = append(out.bytes, '[')
	for i := 0; i < min(len(series), limit) && out.sendIfFull() == nil; i++ {
		if i > 0 {
			out.bytes = append(out.bytes, ',')
		}
		out.bytes = append(appendMembers(append(out.bytes, '{'), &series[i]), '}')
	}
	out.bytes = append(out.bytes, ']')
	return len(series)
}

func appendPromLabels(dst []byte, metric labels.Labels) []byte {
	dst = append(dst, `"metric":{`...)
	separator := ""
	metric.Range(func(l labels.Label) {
		dst = append(appendJSONText(append(dst, separator...), []byte(l.Name)), ':')
		dst, separator = appendJSONText(dst, []byte(l.Value)), ","
	})
	return append(dst, '}')
}

func appendPromRange(dst []byte, s *prom.Series) []byte {
	dst = append(appendPromLabels(dst, s.Metric), `,"values":[`...)
	for i, sample := range s.Floats {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendPromSample(dst, sample.T, sample.F)
	}
	return append(dst, ']')
}

func appendPromSample(dst []byte, millis int64, value float64) []byte {
	if dst = append(dst, '['); millis%1000 == 0 {
		dst = appendCount(dst, millis/1000)
	} else {
		dst = appendValue(dst, point.FromFloat(float64(millis)/1000), "")
	}
	dst = append(dst, `,"`...)
	if value == 0 || math.IsNaN(value) || math.IsInf(value, 0) {
		dst = strconv.AppendFloat(dst, value, 'f', -1, 64)
	} else {
		dst = appendValue(dst, point.FromFloat(value), "")
	}
	return append(dst, `"]`...)
}
