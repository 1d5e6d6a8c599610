package block

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// ScanWithHoles returns the rows that scan gives for a selector, less those that lie in the joined spans that holesOf gives for their
// meter. No step of the selector may cross a bound of those.
//
// It takes a single scan. Only if the selector asks for newest rows, and a meter has none after its last hole, is that meter read again.
func ScanWithHoles[T Piece](sel point.Selector, holesOf func(meter []byte) []point.Span, scan func(point.Selector) point.Cursor[T]) point.Cursor[T] {
	return &holed[T]{substitute: substitute[T]{shape: shapeOf[T](), rows: scan(sel), sel: sel}, holesOf: holesOf, scan: scan}
}

type holed[T Piece] struct {
	substitute[T]
	holesOf func(meter []byte) []point.Span
	scan    func(point.Selector) point.Cursor[T]

	holes []point.Span // of the meter in hand
	// owed is set while that meter's newest row has yet to be found.
	owed bool
	// piece has been yielded or passed over up to the row at.
	piece *T
	at    int
	ended bool
	part  T
}

// Next implements point.Cursor.
func (h *holed[T]) Next() (piece *T, err error) {
	for piece == nil && err == nil {
		switch {
		case h.own != nil:
			piece, err = h.nextOwn()
		case h.piece != nil:
			piece, err = h.nextPart()
		case !h.ended:
			h.piece, err = h.rows.Next()
			h.at, h.ended = 0, h.piece == nil && err == nil
		case h.owed:
			h.readAgain()
		default:
			return nil, nil
		}
	}
	return piece, err
}

// readAgain opens the rows of the meter in hand that precede its last hole.
func (h *holed[T]) readAgain() {
	earlier := h.sel
	earlier.To = min(earlier.To, h.holes[len(h.holes)-1].From)
	h.own, h.owed = ScanAround(earlier, h.meter, h.holes, h.scan), false
}

// nextPart takes the next rows of the piece in hand, and returns them unless they lie in a hole.
func (h *holed[T]) nextPart() (*T, error) {
	piece, from := h.piece, h.at
	meter, _, times := h.shape.header(piece)
	if string(meter) != h.meter {
		if h.owed {
			h.readAgain()
			return nil, nil
		}
		if h.meter, h.holes = "", h.holesOf(meter); len(h.holes) > 0 {
			h.meter, h.owed = string(meter), h.sel.Newest
		}
		if h.meter != "" && h.passed >= passedPerMilestone {
			return h.pause()
		}
	}
	hidden, until := h.stretchAt(times[from])
	if h.at, _ = slices.BinarySearch(times, until); h.at == len(times) {
		h.piece = nil
	}
	if hidden {
		h.passed += h.at - from
		return nil, nil
	}
	if h.passed, h.owed = 0, h.owed && times[from] == point.Milestone; h.at-from == len(times) {
		return piece, nil
	}
	h.shape.view(&h.part, piece, from, h.at)
	return &h.part, nil
}

// stretchAt reports whether the rows of the meter in hand are left out at a time, and up to when that holds.
func (h *holed[T]) stretchAt(t int64) (hidden bool, until int64) {
	switch next := slices.IndexFunc(h.holes, func(hole point.Span) bool { return t < hole.To }); {
	case next < 0 || t == point.Milestone:
		return false, math.MaxInt64
	case t < h.holes[next].From && !h.sel.Newest:
		return false, h.holes[next].From
	default:
		return true, h.holes[next].To
	}
}
