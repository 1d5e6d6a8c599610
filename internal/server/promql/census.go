package promql

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// A meter's last row mostly shows all its fields. Only the meters whose last row lacks a chosen one are read in full.

// censusMeters is how many meters are taken at a time.
const censusMeters = 1024

// census is some meters in order, with the fields that each is known to have.
type census struct {
	meters []string
	// keys has the values of each meter's named labels.
	keys []string
	has  map[string]point.FieldSet
}

// scanMeters calls more with each chosen meter and those of the chosen fields that it has, if any, until that returns false.
func (e *Engine) scanMeters(ctx context.Context, q plan.Plan, c choice, notes *Notes, more func(meter, key string, fields []int) bool) error {
	last := q.Where(c.tests...).Reduced(plan.Last{})
	if len(c.tests) > 0 || c.confined {
		last.Wanted = 0 // Nothing says how far the stores must look.
	}
	answer, err := e.reader.Run(ctx, last)
	if err != nil {
		return err
	}
	defer answer.Close()
	defer notes.add(answer)
	for ended := false; !ended; {
		found := census{has: map[string]point.FieldSet{}}
		for !ended && len(found.meters) < min(censusMeters, q.Wanted) {
			var row *query.Rows
			row, err = answer.Next()
			if ended = row == nil; !ended && matchesAll(c.filters, string(row.Meter)) {
				found.meters, found.keys = append(found.meters, string(row.Meter)), append(found.keys, string(row.Labels))
				found.note(row)
			}
		}
		failure := e.complete(ctx, q, c, found)
		if _, lost := errors.AsType[*query.LostError](failure); failure != nil && !lost {
			return failure
		}
		err = cmp.Or(err, failure)
		for i, meter := range found.meters {
			if fields := found.among(meter, c.fields); len(fields) > 0 && !more(meter, found.keys[i], fields) {
				return cmp.Or(err, answer.Losses())
			}
		}
	}
	return err
}

// complete finds the chosen fields that the meters have in earlier rows.
func (e *Engine) complete(ctx context.Context, q plan.Plan, c choice, found census) error {
	q.Keys, q.Wanted = point.KeyRange{}, 0
	q.Meters = slices.DeleteFunc(slices.Clone(found.meters), func(meter string) bool { return len(found.among(meter, c.fields)) == len(c.fields) })
	if len(q.Meters) == 0 {
		return nil
	}
	answer, err := e.reader.Run(ctx, q.Grouped(plan.Group{ByMeter: true}, plan.Summary{}))
	if err != nil {
		return err
	}
	defer answer.Close()
	for {
		row, err := answer.Next()
		if row == nil {
			return err
		}
		found.note(row)
	}
}

// note takes the fields of a meter's one row.
func (c census) note(row *query.Rows) {
	for field := range max(len(row.Values), len(row.Fields)) {
		if row.Raw() && row.Values[field][0] != point.Missing || !row.Raw() && row.Fields[field].Counts[0] > 0 {
			c.has[string(row.Meter)] |= 1 << field
		}
	}
}

func (c census) among(meter string, fields []int) []int {
	return slices.DeleteFunc(slices.Clone(fields), func(field int) bool { return !c.has[meter].Has(field) })
}
