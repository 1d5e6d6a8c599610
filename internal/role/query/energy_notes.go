package query

import (
	"math"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// A note of a remainder has a meter's stays, its facts, and some of its runs or links. docs/formats/labels.md describes it.

// piecesPerNote keeps a note within the size of a run's frame.
const piecesPerNote = 4096

// The head of a run has these flags, and above them how many readings follow its first.
const (
	runFirstGuessed = 1 << iota
	runLastGuessed
	runFlagBits = iota
)

// The head of a link has these flags, and its verdict above them. The router judges a single step again, so that needs no figures.
const (
	linkGuessed = 1 << iota
	linkBooked
	linkHasFigures
	linkFlagBits = iota
)

// send writes the notes of what is left of the meter in hand.
func (e *energyPage) send(rest *energy.Remainder) {
	older, stays := e.req.survey.older, e.ledger.roll.stays
	for from, pieces := 0, len(rest.Runs)+len(rest.Links); from < pieces; from += piecesPerNote {
		note := appendInts(e.note[:0], int64(len(stays)))
		for _, stay := range stays {
			note = appendText(appendInts(note, stay.From, stay.To-stay.From), stay.key)
		}
		if !older {
			note = appendFacts(note, &rest.Facts)
		}
		if e.req.survey.confined {
			note = appendSpans(note, rest.Facts.Own)
		}
		switch to := min(pieces, from+piecesPerNote); {
		case len(rest.Runs) > 0:
			e.note = appendRuns(note, rest.Runs[from:to])
		case older:
			e.note = e.appendOlderRuns(note, rest.Links, from, to)
		default:
			e.note = appendLinks(note, rest.Links[from:to])
		}
		e.addNote(noteOfRemainder, e.id, e.note)
	}
}

func (p *parser) remainder(s *survey) (stays []stay, rest energy.Remainder) {
	for range p.count() {
		from := p.Int()
		stays = append(stays, stay{Span: point.Span{From: from, To: from + p.Int()}, key: p.text()})
	}
	if !s.older {
		rest.Facts = p.facts()
	}
	if s.confined {
		rest.Facts.Own = p.spans()
	}
	switch {
	case !s.terms.Kind.Quantity.IsTotal():
		rest.Runs = p.runs()
	case s.older:
		rest.Links = p.olderLinks()
	default:
		rest.Links = p.links()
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

func appendSpans(dst []byte, spans []point.Span) []byte {
	dst = appendInts(dst, int64(len(spans)))
	for _, span := range spans {
		dst = appendInts(dst, span.From, span.To)
	}
	return dst
}

func (p *parser) spans() (spans []point.Span) {
	for range p.count() {
		spans = append(spans, point.Span{From: p.Int(), To: p.Int()})
	}
	return spans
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

// appendRun appends a run whose times follow the last, and returns its own last time.
func appendRun(note []byte, last int64, ends []point.Reading, firstGuessed, lastGuessed bool) ([]byte, int64) {
	note = append(note, byte(int64(len(ends)-1)<<runFlagBits|flag(firstGuessed, runFirstGuessed)|flag(lastGuessed, runLastGuessed)))
	for _, end := range ends {
		note, last = appendValue(appendInts(note, end.Time-last), end.Value), end.Time
	}
	return note, last
}

// run reads the readings of a run into some room, and moves the last time on.
func (p *parser) run(last *int64, room []point.Reading) (ends []point.Reading, firstGuessed, lastGuessed bool) {
	head := p.Below(len(room) << runFlagBits)
	ends = room[:1+head>>runFlagBits]
	for i := range ends {
		*last += p.Int()
		ends[i] = point.Reading{Time: *last, Value: p.number()}
	}
	return ends, head&runFirstGuessed != 0, head&runLastGuessed != 0
}

func appendRuns(note []byte, runs []energy.Run) []byte {
	var last int64
	for i := range runs {
		run := &runs[i]
		note, last = appendRun(note, last, run.Ends[:run.Known], run.FirstGuessed, run.LastGuessed)
	}
	return note
}

func (p *parser) runs() (runs []energy.Run) {
	for last := int64(0); len(p.Rest) > 0; {
		var run energy.Run
		ends, firstGuessed, lastGuessed := p.run(&last, run.Ends[:])
		run.Known, run.FirstGuessed, run.LastGuessed = len(ends), firstGuessed, lastGuessed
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
			note = appendValue(note, point.FromFloat(l.Largest))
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
			l.Largest = p.number().Float()
		}
		if last < 0 || gap < 0 || l.Steps < 1 || l.Steps > math.MaxInt64/piecesPerNote/piecesPerNote || l.StillSince < 0 || l.StillSince > last {
			p.Fail()
		}
		links = append(links, l)
	}
	return links
}
