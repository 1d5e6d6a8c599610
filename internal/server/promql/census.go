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

// A meter's last row mostly shows all its fields and labels. Only the meters whose last row lacks a chosen field, or whose labels change
// within the range, are read in full.

// censusMeters is how many meters are taken at a time.
const censusMeters = 1024

// census is some meters in order, with the fields that each is known to have.
type census struct {
	meters []string
	has    map[string][]keyedFields
}

// keyedFields are those that a meter has while its named labels have the values in a key.
type keyedFields struct {
	key    string
	fields point.FieldSet
}

// scanMeters calls more with each chosen meter that has a chosen field, and with those fields, until that returns false.
func (e *Engine) scanMeters(ctx context.Context, q plan.Plan, c choice, notes *Notes, more func(meter string, has []keyedFields) bool) error {
	q = q.Where(c.tests...)
	last := q.Reduced(plan.Last{})
	last.Throughout = len(q.By) > 0 || c.confined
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
		found := census{has: map[string][]keyedFields{}}
		for !ended && len(found.meters) < min(censusMeters, q.Wanted) {
			var row *query.Rows
			row, err = answer.Next()
			if ended = row == nil; !ended && matchesAll(c.filters, string(row.Meter)) {
				found.meters = append(found.meters, string(row.Meter))
				found.note(row, c.fields)
			}
		}
		for _, meter := range answer.Switched(found.meters) {
			delete(found.has, meter)
		}
		failure := e.complete(ctx, q, c, found)
		if _, lost := errors.AsType[*query.LostError](failure); failure != nil && !lost {
			return failure
		}
		err = cmp.Or(err, failure)
		for _, meter := range found.meters {
			if has := found.has[meter]; len(has) > 0 && !more(meter, has) {
				return cmp.Or(err, answer.Losses())
			}
		}
	}
	return err
}

// complete finds the chosen fields that the meters have in earlier rows.
func (e *Engine) complete(ctx context.Context, q plan.Plan, c choice, found census) error {
	q.Keys, q.Wanted = point.KeyRange{}, 0
	q.Meters = slices.DeleteFunc(slices.Clone(found.meters), func(meter string) bool { return found.hasAll(meter, c.fields) })
	if len(q.Meters) == 0 {
		return nil
	}
	answer, err := e.reader.Run(ctx, q.Grouped(plan.Group{ByMeter: true, By: q.By}, plan.Summary{}))
	if err != nil {
		return err
	}
	defer answer.Close()
	for {
		row, err := answer.Next()
		if row == nil {
			return err
		}
		found.note(row, c.fields)
	}
}

// note takes those of some fields that a meter's rows have.
func (c census) note(rows *query.Rows, fields []int) {
	var found point.FieldSet
	for _, field := range fields {
		if field < len(rows.Values) && rows.Raw() && rows.Values[field][0] != point.Missing ||
			field < len(rows.Fields) && !rows.Raw() && slices.Max(rows.Fields[field].Counts) > 0 {
			found |= 1 << field
		}
	}
	has := c.has[string(rows.Meter)]
	if i := slices.IndexFunc(has, func(k keyedFields) bool { return k.key == string(rows.Labels) }); i >= 0 {
		has[i].fields |= found
	} else if found != 0 {
		c.has[string(rows.Meter)] = append(has, keyedFields{string(rows.Labels), found})
	}
}

func (c census) hasAll(meter string, fields []int) bool {
	has := c.has[meter]
	return len(has) > 0 && has[0].fields.Len() == len(fields)
}
