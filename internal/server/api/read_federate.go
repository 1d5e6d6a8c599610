package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"bytes"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/promql"
)

// Prometheus judges its rules only on what it has scraped, and could not hold a fleet's series. So it scrapes the results of
// expressions, such as each transformer's load. A scrape is whole or fails, since a rule would take a missing series for good news.
// Its samples have no timestamps, so that Prometheus ends a series as soon as a scrape lacks it.

// warningsMetric counts the warnings of a scrape, which has no other place for them that a rule can see.
const warningsMetric = "wattshed_federate_warnings"

// namedExpression matches "name = expression", which is no PromQL.
var namedExpression = regexp.MustCompile(`(?s)^\s*([a-zA-Z_:][\w:]*)\s*=([^=~].*)$`)

// scrape is the series of one answer so far.
type scrape struct {
	families map[string]*dto.MetricFamily
	// seen has the value of each series, by its name and labels.
	seen     map[string]scraped
	warnings []string
	// hold has the bytes that they take.
	hold  *query.Hold
	bytes int
}

// scraped is the value of a series. isLast is set if that is the last sample of the stored series of the same name.
type scraped struct {
	value  float64
	isLast bool
}

var errLargeScrape = rpc.Errorf(rpc.Invalid, "the scrape needs more than its memory; keep the series beyond a threshold, or give them fewer labels")

func (p *promAPI) federate(w http.ResponseWriter, r *http.Request, f *readForm) error {
	at, warnings := p.timeOf(f)
	request := promql.Request{End: at, Lookback: f.promLookback()}
	if n := len(f.values["match[]"]); n == 0 || n > promql.MaxSelectors {
		f.fail(fmt.Sprintf("give match[] from 1 to %d times, with a selector or with a name, = and an expression", promql.MaxSelectors))
	}
	if f.err != nil {
		return f.err
	}
	return p.reader.Afford(f.ctx, func(ctx context.Context) error {
		s := scrape{families: map[string]*dto.MetricFamily{}, seen: map[string]scraped{}, warnings: slices.Clone(warnings), hold: query.NewHold(ctx)}
		if err := s.gather(ctx, p.engine, request, f.values["match[]"]); err != nil {
			return err
		}
		defer s.hold.Busy()()
		return s.send(w, r)
	})
}

func (s *scrape) gather(ctx context.Context, engine *promql.Engine, request promql.Request, expressions []string) error {
	for _, text := range expressions {
		name, refusal := "", error(nil)
		if request.Expr = text; namedExpression.MatchString(text) {
			parts := namedExpression.FindStringSubmatch(text)
			name, request.Expr = parts[1], parts[2]
		}
		err := engine.Evaluate(ctx, request, func(result parser.Value, notes promql.Notes) {
			s.warnings, refusal = append(s.warnings, notes.Warnings...), s.addResult(name, result, engine.GivesLastSamples(request.Expr))
		})
		if err = cmp.Or(err, refusal); err != nil {
			return fmt.Errorf("match[]=%.80q: %w", text, err)
		}
	}
	s.warnings = slices.Compact(slices.Sorted(slices.Values(s.warnings)))
	return s.add(warningsMetric, labels.EmptyLabels(), scraped{value: float64(len(s.warnings))})
}

func (s *scrape) addResult(name string, result parser.Value, givesLast bool) error {
	vector, isVector := result.(prom.Vector)
	if scalar, isScalar := result.(prom.Scalar); isScalar {
		vector = prom.Vector{{Metric: labels.EmptyLabels(), F: scalar.V}}
	} else if !isVector {
		return rpc.Errorf(rpc.Invalid, "it gives a %s, and a scrape has one value of each series", parser.DocumentedType(result.Type()))
	}
	for _, sample := range vector {
		own := sample.Metric.Get(model.MetricNameLabel)
		if err := s.add(cmp.Or(name, own), sample.Metric, scraped{sample.F, givesLast && cmp.Or(name, own) == own}); err != nil {
			return err
		}
	}
	return nil
}

func (s *scrape) add(name string, metric labels.Labels, next scraped) error {
	key := name + string(metric.BytesWithoutLabels(nil, model.MetricNameLabel))
	switch earlier, seen := s.seen[key]; {
	case name == "":
		return rpc.Errorf(rpc.Invalid, "its series have no name; put one before it, as in feeder_load = sum by (feeder) (load)")
	case seen && cmp.Compare(earlier.value, next.value) != 0 && (!earlier.isLast || !next.isLast):
		return rpc.Errorf(rpc.Invalid, "two series have the name %s and the same labels; give each expression a name of its own", name)
	case seen: // Selectors may overlap, and a point may arrive between them.
		return nil
	case len(s.seen) == maxListed:
		return rpc.Errorf(rpc.Invalid, "the scrape has more than %d series; keep those beyond a threshold, as in sum by (transformer) (load) > 150", maxListed)
	}
	// The key is also in the series' labels, and in their text.
	const seriesBytes, labelBytes, copies = 300, 100, 4
	s.bytes += seriesBytes + labelBytes*metric.Len() + copies*len(key)
	if err := s.hold.GrowTo(s.bytes, errLargeScrape); err != nil {
		return err
	}
	if s.seen[key] = next; s.families[name] == nil {
		s.families[name] = &dto.MetricFamily{Name: &name, Type: dto.MetricType_GAUGE.Enum()}
	}
	series := &dto.Metric{Gauge: &dto.Gauge{Value: new(next.value)}}
	metric.Range(func(l labels.Label) {
		if l.Name != model.MetricNameLabel {
			series.Label = append(series.Label, &dto.LabelPair{Name: &l.Name, Value: &l.Value})
		}
	})
	s.families[name].Metric = append(s.families[name].Metric, series)
	return nil
}

func (s *scrape) send(w http.ResponseWriter, r *http.Request) error {
	out, format := newSender(r.Context(), w), expfmt.NegotiateAccept(r.Header, expfmt.NewFormat(expfmt.TypeTextPlain))
	defer out.release()
	text := bytes.NewBuffer(out.bytes)
	encoder := expfmt.NewEncoder(text, format)
	for _, name := range slices.Sorted(maps.Keys(s.families)) {
		if err := encoder.Encode(s.families[name]); err != nil {
			return err
		}
	}
	w.Header().Set("Content-Type", string(format))
	for _, warning := range s.warnings {
		w.Header().Add("Wattshed-Warning", warning)
	}
	out.bytes = text.Bytes()
	out.finish(true)
	return nil
}
