package query

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A note of a remainder has a meter's stays, its facts, and some of its runs or links. docs/formats/labels.md describes it.

// piecesPerNote keeps a note within the size of a run's frame.
const piecesPerNote = 4096

// The head of a run has these flags.
const (
	runFirstGuessed = 1 << iota
	runLastGuessed
	runHasLast
	runHeads
)

// The head of a link has these flags, and its verdict above them. The router judges a single step again, so that needs no figures.
const (
	linkGuessed = 1 << iota
	linkBooked
	linkHasFigures
	linkFlagBits = iota
)

// partsOf yields a remainder in parts that each fit a note.
func partsOf(rest *energy.Remainder) iter.Seq[energy.Remainder] {
	return func(yield func(energy.Remainder) bool) {
		for runs := range slices.Chunk(rest.Runs, piecesPerNote) {
			if !yield(energy.Remainder{Facts: rest.Facts, Runs: runs}) {
				return
			}
		}
		for links := range slices.Chunk(rest.Links, piecesPerNote) {
			if !yield(energy.Remainder{Facts: rest.Facts, Links: links}) {
				return
			}
		}
	}
}

func (s *survey) appendRemainder(note []byte, stays []stay, rest energy.Remainder) []byte {
	note = appendInts(note, int64(len(stays)))
	for _, stay := range stays {
		note = appendText(appendInts(note, stay.From, stay.To-stay.From), stay.key)
	}
	if !s.older {
		note = appendFacts(note, &rest.Facts)
	}
	return appendLinks(appendRuns(note, rest.Runs), rest.Links)
}

func (p *parser) remainder(s *survey) (stays []stay, rest energy.Remainder) {
	for range p.count() {
		from := p.Int()
		stays = append(stays, stay{point.Span{From: from, To: from + p.Int()}, p.text()})
	}
	if !s.older {
		rest.Facts = p.facts()
	}
	if s.terms.Kind.Quantity.IsTotal() {
		rest.Links = p.links()
	} else {
		rest.Runs = p.runs()
	}
	return stays, rest
}

func appendFacts(note []byte, f *energy.Facts) []byte {
	note = appendInts(note, int64(len(f.Exchanges)))
	for _, e := range f.Exchanges {
		note = appendValue(appendValue(appendInts(note, e.At), e.Final), e.Initial)
	}
	note = appendInts(note, int64(len(f.Rates)))
	for _, rate := range f.Rates {
		note = appendValue(appendInts(note, rate.From), point.FromFloat(rate.Value))
	}
	note = appendInts(note, int64(len(f.Intervals)))
	for _, interval := range f.Intervals {
		note = appendInts(note, interval.From, int64(interval.Value))
	}
	return note
}

func (p *parser) facts() (f energy.Facts) {
	for range p.count() {
		f.Exchanges = append(f.Exchanges, energy.Exchange{At: p.Int(), Final: p.number(), Initial: p.number()})
	}
	for range p.count() {
		f.Rates = append(f.Rates, energy.Dated[float64]{From: p.Int(), Value: p.number().Float()})
	}
	for range p.count() {
		f.Intervals = append(f.Intervals, energy.Dated[time.Duration]{From: p.Int(), Value: time.Duration(p.Int())})
	}
	return f
}

// number reads a value that is not missing.
func (p *parser) number() point.Value {
	v := p.value()
	if v == point.Missing {
		p.Fail()
		return point.Zero
	}
	return v
}

func appendRuns(note []byte, runs []energy.Run) []byte {
	var last int64
	for i := range runs {
		run := &runs[i]
		note = append(note, byte(flag(run.FirstGuessed, runFirstGuessed)|flag(run.LastGuessed, runLastGuessed)|flag(run.Known > 1, runHasLast)))
		for _, reading := range run.Ends[:run.Known] {
			note, last = appendValue(appendInts(note, reading.Time-last), reading.Value), reading.Time
		}
	}
	return note
}

func (p *parser) runs() (runs []energy.Run) {
	for last := int64(0); len(p.Rest) > 0; {
		head := p.Below(runHeads)
		run := energy.Run{Known: 1 + head/runHasLast, FirstGuessed: head&runFirstGuessed != 0, LastGuessed: head&runLastGuessed != 0}
		for i := range run.Known {
			last += p.Int()
			run.Ends[i] = point.Reading{Time: last, Value: p.number()}
		}
		runs = append(runs, run)
	}
	return runs
}

// appendLinks gives each time as the change of the gap, which is mostly 0.
func appendLinks(note []byte, links []energy.Link) []byte {
	var last, gap int64
	for i := range links {
		l := &links[i]
		head, hasFigures := flag(l.Guessed, linkGuessed)|flag(l.Booked, linkBooked), l.Steps > 1 || l.Booked && l.Verdict == energy.Sound
		note = append(note, byte(head|flag(hasFigures, linkHasFigures|int64(l.Verdict)<<linkFlagBits)))
		note, last, gap = appendValue(appendInts(note, l.Time-last-gap), l.Value), l.Time, l.Time-last
		if hasFigures {
			note = appendValue(appendValue(appendInts(note, l.Steps, l.Time-l.StillSince), l.Gain.Value()), l.Loss.Value())
		}
	}
	return note
}

func (p *parser) links() (links []energy.Link) {
	for last, gap := int64(0), int64(0); len(p.Rest) > 0; {
		head := p.Below(int(energy.Verdicts) << linkFlagBits)
		gap += p.Int()
		last += gap
		l := energy.Link{
			Reading: point.Reading{Time: last, Value: p.number()}, Steps: 1, StillSince: last,
			Verdict: energy.Verdict(head >> linkFlagBits), Guessed: head&linkGuessed != 0, Booked: head&linkBooked != 0,
		}
		if head&linkHasFigures != 0 {
			l.Steps, l.StillSince, l.Gain, l.Loss = p.Int(), last-p.Int(), energy.AmountOf(p.number()), energy.AmountOf(p.number())
		}
		if last < 0 || gap < 0 || l.Steps < 1 || l.Steps > math.MaxInt64/piecesPerNote/piecesPerNote || l.StillSince < 0 || l.StillSince > last {
			p.Fail()
		}
		links = append(links, l)
	}
	return links
}
