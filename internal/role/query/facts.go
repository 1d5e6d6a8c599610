package query

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// factSources name the files that have what operators have declared of one field. Either is zero if it has nothing to say.
type factSources struct {
	dated, exchanges labels.Version
	field            string
}

func factSourcesOf(current labelling.Current, kind point.FieldKind, field string) factSources {
	sources := factSources{dated: current.Facts, field: field}
	if kind.Quantity.IsTotal() {
		sources.exchanges = current.Exchanges
	}
	return sources
}

// confirmsNoFacts asks control whether the cluster has never had any, for when the group that names their files is away.
func (r *Reader) confirmsNoFacts(deadline sched.Deadline) bool {
	view, err := r.agent.Fresh(min(coveringTimeout, deadline.Left()))
	return err == nil && view.LacksFacts()
}

func (s *factSources) append(dst []byte) []byte {
	for _, v := range []*labels.Version{&s.dated, &s.exchanges} {
		dst = appendInts(appendText(appendText(dst, v.Object), v.Source), v.Bytes, int64(v.Salt))
	}
	return appendInts(appendText(dst, s.field), int64(s.dated.LongestInterval))
}

func (p *parser) factSources() (s factSources) {
	for _, v := range []*labels.Version{&s.dated, &s.exchanges} {
		v.Object, v.Source, v.Bytes, v.Salt = string(p.text()), string(p.text()), p.Int(), uint32(p.Int())
	}
	s.exchanges.Exchanges, s.field = true, string(p.text())
	s.dated.LongestInterval = time.Duration(p.Int())
	return s
}

// factFinder joins those files with one page's scan. A scanner is nil if there is no such file.
type factFinder struct {
	dated, exchanges *labels.Scanner
	field            []byte
	found            energy.Facts
	rates            factParser[float64]
	intervals        factParser[time.Duration]
}

// openFacts returns a factFinder for some ids.
func (p *pager) openFacts(keys []point.KeyRange) (f factFinder, err error) {
	open := func(v labels.Version, wanted func(labels.Layout) []int) *labels.Scanner {
		if v.Object == "" || err != nil {
			return nil
		}
		var file *labels.File
		if p.awaitCold(func() { file, err = p.OpenLabels(v) }); err != nil {
			return nil
		}
		return file.Scan(labels.Scan{Keys: keys, Labels: wanted(file.Layout), Cache: p.labelCache, Run: p.fetchLabels})
	}
	sources := &p.req.survey.facts
	f.dated, f.exchanges = open(sources.dated, labels.Layout.FactPlaces), open(sources.exchanges, labels.Layout.Places)
	f.field, f.rates.parse, f.intervals.parse = []byte(sources.field), labels.ParseRate, labels.ParseInterval
	return f, blameFacts(err)
}

// blameFacts is blameLabels for the files of a factFinder.
func blameFacts(err error) error {
	if _, coded := errors.AsType[*rpc.Error](err); coded || err == nil {
		return err
	}
	return rpc.Errorf(rpc.Failed, "the meters' facts or exchanges cannot be read from the cold store: %.300v", err)
}

// facts returns all that is declared of a meter, which holds until the next call. Meters must be asked for in order. After a failure,
// the roll's Err is set.
func (r *roll) facts(meter []byte) *energy.Facts {
	if r.finder.dated != nil || r.finder.exchanges != nil {
		r.Err = cmp.Or(r.Err, blameFacts(cmp.Or(r.finder.findDated(meter), r.finder.findExchanges(meter))))
	}
	return &r.finder.found
}

func (f *factFinder) findDated(meter []byte) error {
	if f.dated == nil {
		return nil
	}
	f.found.Rates, f.found.Intervals = f.found.Rates[:0], f.found.Intervals[:0]
	rows := f.dated.Find(meter)
	for i := range rows {
		f.found.Rates = f.rates.add(f.found.Rates, rows[i].From, rows[i].Values[labels.RateFact])
		f.found.Intervals = f.intervals.add(f.found.Intervals, rows[i].From, rows[i].Values[labels.IntervalFact])
	}
	return cmp.Or(f.dated.Err, f.rates.err, f.intervals.err)
}

func (f *factFinder) findExchanges(meter []byte) error {
	if f.exchanges == nil {
		return nil
	}
	f.found.Exchanges = f.found.Exchanges[:0]
	rows := f.exchanges.Find(meter)
	for i := range rows {
		if !bytes.Equal(rows[i].ExchangeField(), f.field) {
			continue
		}
		final, initial, err := rows[i].ExchangeReadings()
		if err != nil {
			return err
		}
		f.found.Exchanges = append(f.found.Exchanges, energy.Exchange{At: rows[i].From, Final: point.FromFloat(final), Initial: point.FromFloat(initial)})
	}
	return f.exchanges.Err
}

// factParser reads the cells of one fact. It keeps the last, since most meters have the same.
type factParser[T float64 | time.Duration] struct {
	parse func(string) (T, error)
	text  []byte
	value T
	err   error
}

// add appends a cell's value to a meter's list, unless that changes nothing.
func (p *factParser[T]) add(list []energy.Dated[T], from int64, cell []byte) []energy.Dated[T] {
	var value, last T
	if len(cell) > 0 {
		if !bytes.Equal(cell, p.text) && p.err == nil {
			p.text = cell
			p.value, p.err = p.parse(string(cell))
		}
		value = p.value
	}
	if len(list) > 0 {
		last = list[len(list)-1].Value
	}
	if value == last {
		return list
	}
	return append(list, energy.Dated[T]{From: from, Value: value})
}
