package entry

import (
	"encoding/binary"
	"errors"
)

// Posting adds late points to closed time, as an annex. Its leader has already compared them with what the group held.
type Posting struct {
	// After is the catalog's digest of the postings that the comparison knew of. The entry is void under any other.
	After uint64
	// Posted orders the annexes. Date is the time from which the change feed gives the rows, but for those that came on time, which are
	// stamped from PunctualFrom on. Before cluster format 4 both of these are 0, and Posted serves as the date.
	Posted, Date, PunctualFrom int64
	// Points counts the rows that are new points, and Amends those that give a point more fields.
	Points, Amends int64
	Body           []byte // the annex's file
}

// words returns the numbers that follow After in an entry of some kind.
func (p *Posting) words(kind byte) []*int64 {
	if kind == kindPosting {
		return []*int64{&p.Posted, &p.Points, &p.Amends}
	}
	return []*int64{&p.Posted, &p.Points, &p.Amends, &p.Date, &p.PunctualFrom}
}

// Encode implements Entry.
func (p Posting) Encode() []byte {
	kind := kindDatedPosting
	if p.Date == 0 {
		kind = kindPosting
	}
	data := binary.LittleEndian.AppendUint64([]byte{kind}, p.After)
	for _, word := range p.words(kind) {
		data = binary.LittleEndian.AppendUint64(data, uint64(*word))
	}
	return append(data, p.Body...)
}

// Visit implements Entry.
func (p Posting) Visit(h Handler) error { return h.Posting(p) }

func decodePosting(kind byte, body []byte) (Entry, error) {
	var p Posting
	words := p.words(kind)
	if len(body) < 8*(1+len(words)) {
		return nil, errors.New("an entry of late points is malformed")
	}
	p.After, p.Body = binary.LittleEndian.Uint64(body), body[8:]
	for _, word := range words {
		*word, p.Body = int64(binary.LittleEndian.Uint64(p.Body)), p.Body[8:]
	}
	return p, nil
}
