package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// chosenLabels returns the values of the parameter label.
func (f *readForm) chosenLabels() (chosen []query.Label) {
	const mostLabels = 10_000
	if len(f.values["label"]) > mostLabels {
		f.fail(fmt.Sprintf("label is given more than the limit of %d times", mostLabels))
	}
	for _, text := range f.values["label"] {
		name, value, found := strings.Cut(text, ":")
		if !found || name == "" || len(value) > labels.MaxValueBytes {
			f.fail(fmt.Sprintf("label=%.80q is not a name, a colon and a value of at most %d bytes, such as feeder:F1", text, labels.MaxValueBytes))
		}
		chosen = append(chosen, query.Label{Name: name, Value: value})
	}
	return chosen
}

// groupedBy returns the steps, and what the parameter by keeps apart.
func (f *readForm) groupedBy() query.Grouping {
	g := f.grouping()
	g.By = slices.DeleteFunc(slices.Compact(slices.Clone(f.values["by"])), func(name string) bool { return name == "" })
	switch {
	case slices.Equal(g.By, []string{"meter"}):
		g.By, g.ByMeter = nil, true
	case slices.Contains(g.By, "meter") || len(g.By) > labels.MaxLabels:
		f.fail(fmt.Sprintf("by is either meter, or up to %d labels", labels.MaxLabels))
	}
	return g
}

// askEnergy returns the question for energy, or with perHour for the mean load.
func askEnergy(perHour bool) question {
	return func(reader *query.Reader, f *readForm) (*query.Answer, error) {
		q := query.EnergyQuery{
			Query: f.query(f.time("from"), f.time("to")), Grouping: f.groupedBy(),
			Field: f.field(f.text("field")), Hold: f.duration("hold", "30m"), PerHour: perHour,
		}
		if f.err != nil {
			return nil, f.err
		}
		answer, err := reader.Energy(f.ctx, q)
		f.cutsSteps = err == nil && perHour && q.CutBy(answer.From, answer.To)
		return answer, err
	}
}

func askBreaks(reader *query.Reader, f *readForm) (*query.Answer, error) {
	q := query.BreaksQuery{Query: f.query(f.time("from"), f.time("to")), Field: f.field(f.text("field"))}
	if f.err != nil {
		return nil, f.err
	}
	return reader.Breaks(f.ctx, q)
}

func askVoltage(reader *query.Reader, f *readForm) (*query.Answer, error) {
	const usualNominal, mostNominal = 230, 1e9
	q, field, nominal := f.query(f.time("from"), f.time("to")), f.field(cmp.Or(f.text("field"), "voltage")), f.number("nominal", usualNominal)
	if nominal <= 0 || nominal > mostNominal {
		f.fail("nominal must be a voltage above 0, such as 230")
	}
	if f.err != nil {
		return nil, f.err
	}
	return reader.Voltage(f.ctx, q, field, nominal)
}
