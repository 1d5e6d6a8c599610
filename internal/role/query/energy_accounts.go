package query

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// An account has what the groups have sent of one meter.
type account struct {
	meter []byte
	tiles [][]byte
	stays []stay
	rest  energy.Remainder
	bytes int
	// read is the time of which it has all the readings. unread says for each side whether it lacks some that could not be read.
	read   point.Span
	unread [2]bool
	// silent is set if the groups have sent nothing of it. Its stays are the whole range until its labels have been read.
	silent bool
}

func (b *energyBooks) addNote(kind byte, note *parser) error {
	// An account outlives the page.
	c := &b.inHand
	if note.Rest, c.bytes = bytes.Clone(note.Rest), c.bytes+len(note.Rest); kind == noteOfCells {
		c.tiles = append(c.tiles, note.Rest)
		return nil
	}
	var rest energy.Remainder
	c.stays, rest = note.remainder(b.survey)
	if note.Bad || slices.ContainsFunc(c.stays, func(s stay) bool { return s.From < b.survey.span.From || s.To > b.survey.span.To }) {
		return errMalformed
	}
	c.rest.Merge(&rest)
	c.bytes += rest.Bytes() + len(c.stays)*int(unsafe.Sizeof(stay{}))
	return nil
}

// endMeter joins what the groups have sent of a meter. One that needs readings from further out waits for others that do, and so
// does any whose rows must follow its own.
func (b *energyBooks) endMeter(meter []byte) (cursor, error) {
	c := b.inHand
	c.meter, c.read, b.inHand = bytes.Clone(meter), b.survey.read, account{}
	switch b.awaitSilent(meter); {
	case b.survey.outskirts != nil:
		b.survey.outskirts(meter, &c.rest)
		return noRows, nil
	case b.accountLacks(&c) == [2]bool{} && (len(b.waiting) == 0 || !b.survey.byMeter):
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
			b.waiting = append(b.waiting, account{meter: []byte(id), stays: []stay{{Span: s.span}}, read: s.read, silent: true})
		}
	}
}

// join adds an account to the cells, and returns any rows that its meter has of its own.
func (b *energyBooks) join(c *account) (cursor, error) {
	for _, tiles := range c.tiles {
		if err := b.cells.addTiles(&parser{varint.Reader{Rest: tiles}}, b.grant); err != nil {
			return nil, err
		}
	}
	b.roll.stays, c.rest.Read, c.rest.Unread = c.stays, c.read, c.unread
	breaks := b.integrator.Finish(&c.rest)
	switch b.warn(); {
	case b.refusal != nil || !b.survey.byMeter:
		return noRows, b.refusal
	case b.survey.terms.OnlyBreaks:
		return b.listBreaks(c.meter, breaks), nil
	}
	return b.rows(c.meter), nil
}

// accountLacks is lacks for an account. One that has only cells was finished by its store.
func (b *energyBooks) accountLacks(c *account) [2]bool {
	if c.stays == nil {
		return [2]bool{}
	}
	return b.lacks(b.integrator, &c.rest, c.read)
}
