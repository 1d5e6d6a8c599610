package query

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// An account has what the groups have sent of one meter.
type account struct {
	meter []byte
	tiles [][]byte
	stays []stay
	runs  []energy.Run
	bytes int
	// searched has the length of the last stretch of the outskirts that was read on each side.
	searched [2]int64
}

func (c *account) addRuns(runs []energy.Run) {
	c.runs = append(c.runs, runs...)
	// Only guessed readings can tie.
	slices.SortStableFunc(c.runs, func(x, y energy.Run) int {
		return cmp.Or(cmp.Compare(x.Ends[0].Time, y.Ends[0].Time), cmp.Compare(x.Ends[0].Value.Float(), y.Ends[0].Value.Float()))
	})
}

func (b *energyBooks) addNote(kind byte, note *parser) error {
	// An account outlives the page.
	c := &b.inHand
	if note.Rest, c.bytes = bytes.Clone(note.Rest), c.bytes+len(note.Rest); kind == noteOfCells {
		c.tiles = append(c.tiles, note.Rest)
		return nil
	}
	c.stays = note.stays(nil)
	runs := note.runs(nil)
	if note.Bad || slices.ContainsFunc(c.stays, func(s stay) bool { return s.From < b.survey.span.From || s.To > b.survey.span.To }) {
		return errMalformed
	}
	c.addRuns(runs)
	c.bytes += len(runs)*int(unsafe.Sizeof(energy.Run{})) + len(c.stays)*int(unsafe.Sizeof(stay{}))
	return nil
}

// endMeter joins what the groups have sent of a meter. One that needs readings from further out waits for others that do, and so
// does any whose rows must follow its own.
func (b *energyBooks) endMeter(meter []byte) (cursor, error) {
	c := b.inHand
	c.meter, b.inHand = bytes.Clone(meter), account{}
	switch b.awaitSilent(meter); {
	case b.survey.outskirts != nil:
		b.survey.outskirts(meter, c.runs)
		return noRows, nil
	case b.survey.lacks(b.integrator, c.meter, c.runs) == [2]bool{} && (len(b.waiting) == 0 || !b.survey.byMeter):
		return b.join(&c)
	}
	b.waiting, b.waitingBytes = append(b.waiting, c), b.waitingBytes+c.bytes
	if len(b.waiting) < mostWaiting && b.waitingBytes < mostWaitingBytes {
		return noRows, nil
	}
	return chain(b.settle), nil
}

// awaitSilent opens an account for each named meter of which the groups have sent nothing, up to a meter or else to the end. Its
// register may have risen across the whole range.
func (b *energyBooks) awaitSilent(next []byte) {
	s, meters := b.survey, b.survey.named
	for ; s.outskirts == nil && b.passed < len(meters) && (next == nil || meters[b.passed] <= string(next)); b.passed++ {
		if id := meters[b.passed]; id != string(next) && s.span.From < s.span.To {
			b.waiting = append(b.waiting, account{meter: []byte(id), stays: []stay{{Span: s.span}}})
		}
	}
}

// join adds an account to the cells, and returns any rows that its meter has of its own.
func (b *energyBooks) join(c *account) (cursor, error) {
	for _, tiles := range c.tiles {
		if err := cmp.Or(b.cells.addTiles(&parser{varint.Reader{Rest: tiles}}), b.grant()); err != nil {
			return nil, err
		}
	}
	b.roll.stays = c.stays
	for i := range c.runs {
		b.integrator.Join(&c.runs[i])
	}
	if b.integrator.EndJoin(); b.refusal == nil && b.survey.byMeter {
		return b.rows(c.meter), nil
	}
	return noRows, b.refusal
}
