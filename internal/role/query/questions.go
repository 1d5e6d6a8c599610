package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The methods in this file narrow an answer whose rows the stores have already reduced to one for each meter
// or step. Each also gives the stores a sieve.

// KeepSilent narrows an answer of Latest to the meters whose last row ends before since. A cold bucket does not tell when in it
// a meter was heard, so a since that may be cold moves back to the start of its bucket, and SilentSince says so.
func (a *Answer) KeepSilent(since int64) {
	if start := roundDown(since, a.grain); start < since && since < a.coldBelow {
		since, a.SilentSince = start, start
	}
	a.fetcher.sift(sieve{test: keepEarlier, since: since})
	a.setRows(filter(a.rows, func(r *Rows, i int) bool {
		if r.Raw() {
			return r.Times[i] < since
		}
		return a.End(r.Times[i]) <= since
	}))
}

// KeepOutside narrows an aggregate to the rows in which the field fell below low or rose above high.
func (a *Answer) KeepOutside(field int, low, high float64) {
	outside := sieve{test: keepOutside, Ranking: Ranking{Field: field}, low: low, high: high}
	a.fetcher.sift(outside)
	a.setRows(filter(a.rows, outside.keeps))
}

// Limit ends an answer that has one row a meter after n meters, and sets More if there were others.
func (a *Answer) Limit(n int) {
	if n == math.MaxInt {
		return
	}
	source := a.rows
	a.setRows(func() (*Rows, error) {
		rows, err := source()
		n--
		if n >= 0 {
			return rows, err
		}
		a.More, a.rows = rows != nil, noRows
		return nil, err
	})
}

// Statistic is a figure that can be read from a field's summary.
type Statistic uint8

// The statistics.
const (
	Mean Statistic = iota
	Min
	Max
	Sum
	Count
)

// Statistics maps the public name of each Statistic to it.
var Statistics = map[string]Statistic{"mean": Mean, "min": Min, "max": Max, "sum": Sum, "count": Count}

// Of returns the statistic of row i, whose count must not be 0.
func (s Statistic) Of(f *point.FieldSummaries, i int) float64 {
	switch s {
	case Min:
		return f.Min[i].Float()
	case Max:
		return f.Max[i].Float()
	case Sum:
		return f.Sum[i].Float()
	case Count:
		return float64(f.Counts[i])
	}
	return mean(f, i)
}

// mean returns the mean of row i. It divides a decimal sum with one rounding, so that equal means are the same number.
// If all values are the same it returns that value bit for bit, since a sum would lose the sign of -0.
func mean(f *point.FieldSummaries, i int) float64 {
	if f.Min[i] == f.Max[i] {
		return f.Min[i].Float()
	}
	if mantissa, scale, ok := f.Sum[i].Decimal(); ok {
		return float64(mantissa) / (float64(f.Counts[i]) * float64(point.Pow10[scale]))
	}
	return f.Sum[i].Float() / float64(f.Counts[i])
}

// Ranking orders summaries by a statistic of one field, highest first unless Ascending.
type Ranking struct {
	Field     int
	By        Statistic
	Ascending bool
}

func (r Ranking) score(rows *Rows, i int) float64 {
	if r.Ascending {
		return -r.By.Of(&rows.Fields[r.Field], i)
	}
	return r.By.Of(&rows.Fields[r.Field], i)
}

// KeepTop narrows an aggregate to its first n rows by the ranking, and puts them in that order. Rows that tie
// stay in order of meter, and those without the field are left out.
func (a *Answer) KeepTop(n int, ranking Ranking) error {
	if err := a.Reserve(2 * n * (stepBytes(len(a.Fields)) + point.MaxMeterLen)); err != nil {
		return err
	}
	var best []*Rows
	cut := func() {
		slices.SortStableFunc(best, func(x, y *Rows) int { return cmp.Compare(ranking.score(y, 0), ranking.score(x, 0)) })
		best = best[:min(n, len(best))]
	}
	// Once n rows have been sorted, the last of them is the one to beat.
	in, sorted := lookahead{source: a.rows}, false
	for ; in.more(); in.at++ {
		if in.rows.Fields[ranking.Field].Counts[in.at] == 0 || sorted && ranking.score(in.rows, in.at) <= ranking.score(best[n-1], 0) {
			continue
		}
		row := new(Rows)
		row.copyRow(in.rows, in.at)
		best = append(best, row)
		if len(best) == 2*n {
			cut()
			sorted = true
			// Rows that have yet to be fetched come later, so they lose a tie.
			a.fetcher.sift(sieve{test: keepBetter, Ranking: ranking, high: ranking.score(best[n-1], 0)})
		}
	}
	cut()
	a.setRows(func() (row *Rows, _ error) {
		if len(best) > 0 {
			row, best = best[0], best[1:]
		}
		return row, nil
	})
	return in.err
}
