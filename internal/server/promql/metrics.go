package promql

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

const unconfirmedWarning = "this router cannot confirm that it knows all the metrics, so a new one may be left out; ask again later"

// confirmMetrics brings the router's fields up to date if a selector could match one that it lacks, and warns if it cannot.
func (e *Engine) confirmMetrics(ctx context.Context, selectors [][]*labels.Matcher) (warnings []string) {
	fields := e.reader.View().Settings.Fields
	listsKnown := func(m *labels.Matcher) bool {
		names := m.SetMatches()
		if m.Type == labels.MatchEqual {
			names = []string{m.Value}
		}
		return m.Name == model.MetricNameLabel && m.Type != labels.MatchNotRegexp && len(names) > 0 &&
			!slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(fields, name) })
	}
	if slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool { return !slices.ContainsFunc(matchers, listsKnown) }) {
		if _, err := e.reader.ConfirmedView(ctx); err != nil {
			return []string{unconfirmedWarning}
		}
	}
	return nil
}
