// Package entry defines the entries of a data group's log. docs/formats/consensus.md has their layout.
//
// Decode is the only reader of an entry's bytes. Code that follows a log implements Handler, which has a method for
// each kind, so a new kind does not compile until every such reader says what it does with it.
package entry

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

// The first byte of an entry is its kind. These numbers are stored, so a new layout takes a new one.
const (
	kindSegments byte = iota + 1 // the points of an earlier release
	kindFloor
	kindEdit
	kindFlush
	kindRefusals
	kindPosting
	kindPoints
	kindDatedPosting
	kindDoubts
)

// HeadBytes is the length of what precedes the body of an entry.
const HeadBytes = 1

// An Entry is one of Points, Floor, Edit, Flush, Refusals, Posting and Doubts.
type Entry interface {
	// Encode returns the entry as the log holds it.
	Encode() []byte
	// Visit calls the handler's method for this kind of entry, and returns its error.
	Visit(Handler) error
}

// A Handler acts on every kind of entry.
type Handler interface {
	Points(Points) error
	Floor(Floor) error
	Edit(Edit) error
	Flush(Flush) error
	Refusals(Refusals) error
	Posting(Posting) error
	Doubts(Doubts) error
}

// Decode returns the entry that data holds, which may share data's memory. It fails for an unknown kind or a malformed body.
// It does not look inside sheets or an edit, which have decoders of their own.
func Decode(data []byte) (Entry, error) {
	if len(data) < HeadBytes {
		return nil, errors.New("an entry is empty")
	}
	switch kind, body := data[0], data[HeadBytes:]; kind {
	case kindPoints:
		return Points{body}, nil
	case kindSegments:
		return decodeSegments(body)
	case kindFloor:
		return decodeFloor(body)
	case kindEdit:
		return Edit{body}, nil
	case kindFlush:
		return decodeFlush(body)
	case kindRefusals:
		return decodeRefusals(body)
	case kindPosting, kindDatedPosting:
		return decodePosting(kind, body)
	case kindDoubts:
		change, err := doubt.DecodeChange(body)
		return Doubts{change}, err
	default:
		return nil, fmt.Errorf("an entry has the unknown kind %d", kind)
	}
}

// Points offers points to the open window. Each one's outcome follows from the entries before it.
type Points struct {
	Sheets []byte
}

// Encode implements Entry. More sheets may be appended to its result.
func (p Points) Encode() []byte { return append([]byte{kindPoints}, p.Sheets...) }

// Visit implements Entry.
func (p Points) Visit(h Handler) error { return h.Points(p) }

// EncodePoints returns the entry that offers some points. It fails unless they are all valid.
func EncodePoints(points *batch.Points) ([]byte, error) {
	return sheet.AppendPoints(Points{}.Encode(), points)
}

// Spread replaces the contents of dst with the entry's points.
func (p Points) Spread(dst *batch.Points) error {
	var sheets sheet.Points
	err := sheets.Decode(p.Sheets)
	if err == nil {
		sheets.Spread(dst, 0)
	}
	return err
}

// Floor closes the time below a timestamp to Points entries, unless it is closed already.
type Floor struct{ Time int64 }

// Encode implements Entry.
func (f Floor) Encode() []byte {
	return binary.LittleEndian.AppendUint64([]byte{kindFloor}, uint64(f.Time))
}

// Visit implements Entry.
func (f Floor) Visit(h Handler) error { return h.Floor(f) }

func decodeFloor(body []byte) (Entry, error) {
	if len(body) != 8 {
		return nil, errors.New("an entry for the floor is malformed")
	}
	return Floor{int64(binary.LittleEndian.Uint64(body))}, nil
}

// Edit proposes a change to the group's catalog.
type Edit struct {
	Encoded []byte // as the catalog's Apply takes it
}

// Encode implements Entry.
func (e Edit) Encode() []byte { return append([]byte{kindEdit}, e.Encoded...) }

// Visit implements Entry.
func (e Edit) Visit(h Handler) error { return h.Edit(e) }

// Doubts changes the group's record of what it cannot know.
type Doubts struct{ Change doubt.Change }

// Encode implements Entry.
func (d Doubts) Encode() []byte { return append([]byte{kindDoubts}, d.Change.Encode()...) }

// Visit implements Entry.
func (d Doubts) Visit(h Handler) error { return h.Doubts(d) }

// Flush asks every replica for a checkpoint at this place in the log.
type Flush struct {
	// Cut is the time below which the points so far may be sealed early. Only the first release's entries have none.
	Cut *int64
}

// Encode implements Entry.
func (f Flush) Encode() []byte {
	if f.Cut == nil {
		return []byte{kindFlush}
	}
	return binary.LittleEndian.AppendUint64([]byte{kindFlush}, uint64(*f.Cut))
}

// Visit implements Entry.
func (f Flush) Visit(h Handler) error { return h.Flush(f) }

func decodeFlush(body []byte) (Entry, error) {
	switch len(body) {
	case 0:
		return Flush{}, nil
	case 8:
		return Flush{new(int64(binary.LittleEndian.Uint64(body)))}, nil
	default:
		return nil, errors.New("an entry for a flush is malformed")
	}
}

// Refusals records which points of an earlier Points entry were refused for good. It changes no state. A replay that lacks
// some entry could give those points another outcome, and leaves them out instead.
type Refusals struct {
	// Index and Hash name the earlier entry. The hash tells it from another history's entry at that index.
	Index, Hash uint64
	Places      []uint64 // of the refused points, rising
}

// Encode implements Entry. Each place is written as a step from the last.
func (r Refusals) Encode() []byte {
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{kindRefusals}, r.Index), r.Hash)
	var last uint64
	for _, place := range r.Places {
		data, last = binary.AppendUvarint(data, place-last), place
	}
	return data
}

// Visit implements Entry.
func (r Refusals) Visit(h Handler) error { return h.Refusals(r) }

var errBadRefusals = errors.New("an entry of refusals is malformed")

func decodeRefusals(body []byte) (Entry, error) {
	if len(body) < 16 {
		return nil, errBadRefusals
	}
	r := Refusals{Index: binary.LittleEndian.Uint64(body), Hash: binary.LittleEndian.Uint64(body[8:])}
	for rest, place := body[16:], uint64(0); len(rest) > 0; {
		step, n := binary.Uvarint(rest)
		if n <= 0 {
			return nil, errBadRefusals
		}
		rest, place = rest[n:], place+step
		r.Places = append(r.Places, place)
	}
	return r, nil
}
