package reader

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// Energy does not add up over steps, since a long rise counts only in a row that contains it. So the rows always have the step that the
// query names, and are merged only over meters.

var (
	defaultStep = interval{micros: (15 * time.Minute).Microseconds()}
	periods     = map[interval]client.Period{{days: 1}: client.Day, {days: 7}: client.Week, {months: 1}: client.Month, {months: 12}: client.Year}
)

func (i interval) String() string {
	return fmt.Sprintf("%d months %d days %d microseconds", i.months, i.days, i.micros)
}

func (s *scan) energy(chosen choice) error {
	schema, err := s.freshSchema(s.ctx)
	if err != nil {
		return err
	}
	fields, err := fieldsOfEnergy(schema, chosen.fields)
	if err != nil {
		return err
	}
	step := defaultStep
	if chosen.step != nil {
		step = *chosen.step
	}
	steps, chosen, err := s.wholeSteps(step, chosen)
	if err != nil || chosen.isEmpty() {
		return err
	}
	for _, field := range fields {
		c := copier{scan: s, field: field, step: step.String(), opened: func(extent client.Extent) error {
			if extent.From.UnixNano() < chosen.from || extent.To.UnixNano() > chosen.to {
				return &failure{notExact, "the steps of energy cut a cold bucket", fmt.Sprintf("Give a step that is a multiple of %v.", schema.ColdBucket)}
			}
			return nil
		}}
		if steps.period != "" {
			check := stepCheck{grains: []grain{{Period: steps.period, Zone: s.Zone}}}
			c.seen = check.wholeRun
		}
		if slices.ContainsFunc(s.Outputs, func(output column) bool { return output.MustNotSplit }) {
			c.splits = &splitCheck{}
		}
		for q := range chosen.queries(metersAtOnce) {
			q.Fields, q.ByMeter = []string{field}, !s.Merged || s.has(holdsMeter)
			if err := c.copy((*client.Client).EnergyRuns, steps.apply(q)); err != nil {
				return err
			}
		}
	}
	return nil
}

// fieldsOfEnergy returns those of the named fields that exist, or with none named all that have a kind. The cluster explains why a field
// with no kind has no energy.
func fieldsOfEnergy(schema client.Schema, named []string) ([]string, error) {
	isUnknown := func(field string) bool { return !slices.Contains(schema.Fields, field) }
	switch {
	case schema.Unconfirmed && (named == nil || slices.ContainsFunc(named, isUnknown)):
		return nil, &failure{unavailable, "the router cannot confirm that it knows all the fields", "Name a field that it knows, or see `wattshed status`."}
	case named != nil:
		return slices.DeleteFunc(named, isUnknown), nil
	case len(schema.Kinds) == 0:
		return nil, &failure{badQuestion, "no field has a kind, so none has energy", "Declare one, such as `wattshed settings --field-kind load=power`."}
	}
	return slices.Sorted(maps.Keys(schema.Kinds)), nil
}

// wholeSteps narrows or widens the chosen time to the steps that begin in it.
func (s *scan) wholeSteps(step interval, chosen choice) (stepping, choice, error) {
	const longest = 100 * 365 * 24 * time.Hour
	if step.months == 0 && step.days == 0 && 0 < step.micros && step.micros <= longest.Microseconds() {
		width := time.Duration(step.micros) * time.Microsecond
		return stepping{width: width}, chosen.during(roundUp(chosen.from, width), roundUp(chosen.to, width)), nil
	}
	period := periods[step]
	if period == "" {
		return stepping{}, chosen, &failure{
			badQuestion, "energy has no such step",
			"Give a time such as '30 minutes' or '48 hours', or for the calendar '1 day', '1 week', '1 month' or '1 year'.",
		}
	}
	if !s.Zone.isKnown(likelySeconds(chosen.from, chosen.to)) {
		return stepping{}, chosen, &failure{
			badQuestion, fmt.Sprintf("the cluster has no calendar for the time zone %q", s.Zone.Name), "SET TimeZone to a name such as 'Europe/Berlin'.",
		}
	}
	calendar := grain{Period: period, Zone: s.Zone}
	return stepping{period: period, zone: s.Zone.Name}, chosen.during(calendar.nextStart(chosen.from), calendar.nextStart(chosen.to)), nil
}

// nextStart returns the first start of a period from a time on. Either end of time stays.
func (g grain) nextStart(t int64) int64 {
	const overAYear = 370 * daySeconds
	if t == 0 || t/1e9 > endOfTime/int64(1e9)-2*overAYear {
		return t
	}
	placeAt := func(second int64) int64 { return g.place(second + g.Zone.during(second, second)[0][1]) }
	before := (t - 1) / 1e9
	return 1e9 * (before + int64(sort.Search(overAYear, func(i int) bool { return placeAt(before+int64(i)) > placeAt(before) })))
}
