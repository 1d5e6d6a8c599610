package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// follows reports whether an answer may have the row right after the one before.
func follows(kind record.Kind, before, row record.Row) bool {
	switch kind {
	case record.Top:
		return ranksBelow(before, row.Meter, row.Voltage.Max)
	case record.Latest, record.Silent, record.Meters, record.Prometheus:
		return before.Meter < row.Meter
	}
	return before.Meter < row.Meter || before.Meter == row.Meter && max(before.End, before.Time+1) <= row.Time
}

func ranksBelow(row record.Row, meter string, voltage float64) bool {
	return cmp.Or(cmp.Compare(row.Voltage.Max, voltage), cmp.Compare(meter, row.Meter)) > 0
}

// isAskedFor reports whether the question has room for its answer's row i.
func isAskedFor(read *record.Read, i int) bool {
	switch row := read.Rows[i]; read.Asked.Kind {
	case record.Band:
		return row.Voltage.Max > record.BandMax
	case record.Top:
		return i < record.TopRows
	case record.Silent:
		return max(row.End, row.Time+1) <= read.Asked.Since
	}
	return true
}

// mayOmit reports whether the question allows its answer to leave out a point that is known to be in its range.
func (c *checker) mayOmit(read *record.Read, p *point) bool {
	voltage := cmp.Or(p.owed(record.VoltageField, read), p.known[record.VoltageField])
	switch read.Asked.Kind {
	case record.Band:
		return voltage <= record.BandMax || !p.mustShow(record.VoltageField, read)
	case record.Top:
		isOutranked := len(read.Rows) == record.TopRows && ranksBelow(read.Rows[record.TopRows-1], p.meter, voltage)
		return isOutranked || !p.mustShow(record.VoltageField, read)
	case record.Latest, record.Silent:
		if i := slices.IndexFunc(read.Rows, func(row record.Row) bool { return row.Meter == p.meter }); i >= 0 {
			return p.time < read.Rows[i].Time
		}
		// A cold bucket that holds the time counts as heard.
		since := read.Asked.Since - read.Asked.Since%int64(c.Settings.ColdBucket)
		return read.Asked.Kind == record.Silent && anyMayShow(read, c.ledger.between(p.meter, since, read.To))
	case record.Prometheus:
		return c.mayHaveExpired(read)
	}
	return false
}

func anyMayShow(read *record.Read, points []*point) bool {
	return slices.ContainsFunc(points, func(p *point) bool { return len(p.mayShow(record.MarkField, read.End)) > 0 })
}

// mayHaveExpired stands in for retained_from, which Prometheus's answers lack.
func (c *checker) mayHaveExpired(read *record.Read) bool {
	return read.From < read.End-int64(c.Settings.ColdRetention)+clockSlack
}

// checkListed returns the points that a row of /v1/meters answers for.
func (c *checker) checkListed(read *record.Read, row record.Row) []*point {
	points := c.ledger.between(row.Meter, c.earliest(read), read.To)
	if !anyMayShow(read, points) {
		c.fail(OnlySent, "%s has no point in the range of %s", row.Meter, about(read))
	}
	return points
}

// checkMarkSum returns the points that a row of a Prometheus query answers for.
func (c *checker) checkMarkSum(read *record.Read, row record.Row) []*point {
	points := c.ledger.between(row.Meter, row.Time, row.End)
	must, may, distinct := marks(read, points)
	if c.mayHaveExpired(read) {
		must = 0
	}
	if sum := uint64(math.Round(row.Load.Sum)); sum == 0 || distinct && (sum&must != must || sum&^may != 0) {
		c.fail(Summaries, "the marks %b of %s are not between %b and %b in %s", sum, row.Meter, must, may, about(read))
	}
	return points
}
