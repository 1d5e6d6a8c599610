package query

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// A question such as top keeps few of the rows that the stores make. The router judges each, but a store first drops those that fail
// and that it knows to be whole. A row may be only a part if another group had the meter too, or if a page cuts the meter's time.

// test is the kind of a sieve.
type test uint8

const (
	keepAll     test = iota
	keepOutside      // summaries in which the field fell below low or rose above high
	keepBetter       // summaries whose score by the ranking is above high
	keepEarlier      // rows that start before since
	tests
)

// maxShared bounds the shared ranges that one request names.
const maxShared = 64

// sieve says which rows an answer may need.
type sieve struct {
	test test
	plan.Ranking
	low, high float64
	since     int64
}

func (s *sieve) keeps(r *Rows, i int) bool {
	switch {
	case s.test == keepEarlier:
		return r.Times[i] < s.since
	case r.Fields[s.Field].Counts[i] == 0:
		return false
	case s.test == keepBetter:
		return s.Score(&r.Summaries, i) > s.high
	}
	return r.Fields[s.Field].Min[i].Float() < s.low || r.Fields[s.Field].Max[i].Float() > s.high
}

// suits reports whether the sieve can judge the rows of an operation, which have so many fields.
func (s *sieve) suits(op operation, fields int) bool {
	return s.test == keepAll || s.test == keepEarlier || s.test < tests && op == opSumByMeter && 0 <= s.Field && s.Field < fields
}

func (s *sieve) append(dst []byte) []byte {
	if dst = appendInts(dst, int64(s.test)); s.test == keepAll {
		return dst
	}
	return appendInts(dst, int64(s.Field), int64(s.By), flag(s.Ascending, 1), int64(math.Float64bits(s.low)), int64(math.Float64bits(s.high)), s.since)
}

func (p *parser) sieve() sieve {
	s := sieve{test: test(p.Int())}
	if s.test != keepAll {
		s.Ranking = plan.Ranking{Field: int(p.Int()), By: plan.Statistic(p.Int()), Ascending: p.Int() != 0}
		s.low, s.high, s.since = math.Float64frombits(uint64(p.Int())), math.Float64frombits(uint64(p.Int())), p.Int()
	}
	return s
}

// sifted leaves out the rows that fail the request's sieve and are whole. The source must have looked past each row that it yields.
func (p *pager) sifted(source cursor) cursor {
	in, out, shared := lookahead{source: source}, new(Rows), p.req.shared
	return func() (*Rows, error) {
		for in.more() {
			meter, from, end := in.rows.Meter, in.at, len(in.rows.Times)
			for len(shared) > 0 && shared[0].End != "" && shared[0].End <= string(meter) {
				shared = shared[1:]
			}
			if len(shared) > 0 && shared[0].Contains(meter) || p.req.cuts(p.req.resume, meter) || p.req.cuts(p.next, meter) || p.req.cuts(p.until, meter) {
				in.at = end
				return out.view(in.rows, from, end), nil
			}
			for from < end && !p.req.sieve.keeps(in.rows, from) {
				from++
			}
			for in.at = from; in.at < end && p.req.sieve.keeps(in.rows, in.at); {
				in.at++
			}
			if from < in.at {
				return out.view(in.rows, from, in.at), nil
			}
		}
		return nil, in.err
	}
}

// cuts reports whether a position lies inside the meter's time.
func (r *request) cuts(at position, meter []byte) bool {
	return at.time > r.sel.From && at.meter == string(meter)
}

// screened makes a page in two scans. The first decodes only the sieve's field, and the second reads all of the meters that passed.
func (m pageMaker) screened(req *request) (page, error) {
	narrow, fields := *req, req.fields()
	narrow.sel.Skip, narrow.sieve.Field = point.AllFields, 0
	for f, column := 0, 0; f < req.sel.Fields; f++ {
		if !req.sel.Skip.Has(f) {
			narrow.sel.Skip &^= point.FieldSet(flag(column == req.sieve.Field, 1)) << f
			column++
		}
	}
	narrow.pageBytes, narrow.work = max(1, req.pageBytes/fields), 2*req.work
	first, err := m.make(&narrow, position{})
	if err != nil || len(first.body) == 0 {
		return first, err
	}
	full := *req
	full.sel.Meters, full.sel.Keys = nil, point.KeyRange{}
	for body := first.body; len(body) > 0; {
		var r run
		if body, err = r.cut(body); err != nil {
			return page{}, err
		}
		if n := len(full.sel.Meters); n == 0 || full.sel.Meters[n-1] != string(r.meter) {
			full.sel.Meters = append(full.sel.Meters, string(r.meter))
		}
	}
	m.unlimited = true
	second, err := m.make(&full, first.next)
	first.body, first.work = second.body, first.work+second.work
	return first, err
}

func (r *request) canScreen() bool {
	return (r.sieve.test == keepOutside || r.sieve.test == keepBetter) && r.fields() > 1
}

// worthScreening reports whether the page after one should be screened. The two limits on the share that was kept lie apart,
// since each change costs a new cold scan.
func (r *request) worthScreening(g *page) bool {
	// With fewer fields, a second wait for the bucket costs more than decoding them all.
	const manyFields = 8
	switch {
	case !r.canScreen() || g.flags&flagHot == 0 && r.fields() < manyFields:
		return false
	case r.screen:
		return 2*g.kept <= g.meters
	}
	return 8*g.kept < g.meters
}
