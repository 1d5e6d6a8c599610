package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// chosenLabels returns the tests of the parameter label.
func (f *readForm) chosenLabels() []plan.Test {
	const mostLabels = 10_000
	if len(f.values["label"]) > mostLabels {
		f.fail(fmt.Sprintf("label is given more than the limit of %d times", mostLabels))
	}
	for _, text := range f.values["label"] {
		if name, value, found := strings.Cut(text, ":"); !found || name == "" || len(value) > labels.MaxValueBytes {
			f.fail(fmt.Sprintf("label=%.80q is not a name, a colon and a value of at most %d bytes, such as feeder:F1", text, labels.MaxValueBytes))
		}
	}
	return labelTests(f.values["label"])
}

// labelTests returns a test for each name among texts such as feeder:F1. The values of one name are alternatives.
func labelTests(texts []string) (tests []plan.Test) {
	var names []string
	for _, text := range texts {
		name, value, _ := strings.Cut(text, ":")
		if i := labels.Index(names, name); i >= 0 {
			tests[i].Texts = append(tests[i].Texts, value)
		} else if len(tests) <= labels.MaxLabels { // With more names than that, one of these is refused.
			names, tests = append(names, name), append(tests, plan.Is(name, value))
		}
	}
	return tests
}

// groupedBy returns the steps, and what the parameter by keeps apart.
func (f *readForm) groupedBy() plan.Group {
	g := f.grouping()
	g.By = slices.DeleteFunc(slices.Compact(slices.Clone(f.values["by"])), func(name string) bool { return name == "" })
	g.ByMeter = slices.Contains(g.By, "meter")
	if g.By = slices.DeleteFunc(g.By, func(name string) bool { return name == "meter" }); len(g.By) > labels.MaxLabels {
		f.fail(fmt.Sprintf("by names meter, and up to %d labels", labels.MaxLabels))
	} else if len(g.By) == 0 {
		g.By = nil
	}
	return g
}

// askEnergy returns the question for energy, or with perHour for the mean load.
func askEnergy(perHour bool) question {
	return func(f *readForm) plan.Plan {
		p, group := f.chosen(f.time("from"), f.time("to")), f.groupedBy()
		return p.Grouped(group, plan.Energy{Field: f.field(f.text("field")), Hold: f.duration("hold", "30m"), PerHour: perHour})
	}
}

func askBreaks(f *readForm) plan.Plan {
	return f.chosen(f.time("from"), f.time("to")).Reduced(plan.Breaks{Field: f.field(f.text("field"))})
}

func askVoltage(f *readForm) plan.Plan {
	const usualNominal, mostNominal = 230, 1e9
	p := f.chosen(f.time("from"), f.time("to"))
	voltage := plan.Voltage{Field: f.field(cmp.Or(f.text("field"), "voltage")), Nominal: f.number("nominal", usualNominal)}
	if voltage.Nominal <= 0 || voltage.Nominal > mostNominal {
		f.fail("nominal must be a voltage above 0, such as 230")
	}
	return p.Reduced(voltage)
}
