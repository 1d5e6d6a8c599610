package query

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// The methods in this file narrow an answer whose rows the stores have already reduced to one for each meter
// or step. Each also gives the stores a sieve.

// keepBefore runs plan.Before.
func (a *Answer) keepBefore(since int64) {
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

func (a *Answer) keepOutside(band plan.Outside) {
	outside := sieve{test: keepOutside, Ranking: plan.Ranking{Field: band.Field}, low: band.Low, high: band.High}
	a.fetcher.sift(outside)
	a.setRows(filter(a.rows, outside.keeps))
}

// limit ends an answer that has one row a meter after n meters, and sets More if there were others.
func (a *Answer) limit(n int) {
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

// keepTop narrows an aggregate to its first n rows by the ranking, and puts them in that order.
func (a *Answer) keepTop(n int, ranking plan.Ranking) error {
	if err := a.Reserve(2 * n * (stepBytes(len(a.Fields)) + point.MaxMeterLen)); err != nil {
		return err
	}
	var best []*Rows
	cut := func() {
		slices.SortStableFunc(best, func(x, y *Rows) int {
			return cmp.Compare(ranking.Score(&y.Summaries, 0), ranking.Score(&x.Summaries, 0))
		})
		best = best[:min(n, len(best))]
	}
	// Once n rows have been sorted, the last of them is the one to beat.
	in, sorted := lookahead{source: a.rows}, false
	for ; in.more(); in.at++ {
		if in.rows.Fields[ranking.Field].Counts[in.at] == 0 || sorted && ranking.Score(&in.rows.Summaries, in.at) <= ranking.Score(&best[n-1].Summaries, 0) {
			continue
		}
		row := new(Rows)
		row.copyRow(in.rows, in.at)
		best = append(best, row)
		if len(best) == 2*n {
			cut()
			sorted = true
			// Rows that have yet to be fetched come later, so they lose a tie.
			a.fetcher.sift(sieve{test: keepBetter, Ranking: ranking, high: ranking.Score(&best[n-1].Summaries, 0)})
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
