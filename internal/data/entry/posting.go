package entry

import (
	"encoding/binary"
	"errors"
)

// Posting adds late points to closed time, as an annex. Its leader has already compared them with what the group held.
type Posting struct {
	// After is the catalog's digest of the postings that the comparison knew of. The entry is void under any other.
	After uint64
	// Posted is the time under which the change feed gives the rows.
	Posted int64
	// Points counts the rows that are new points, and Amends those that give a point more fields.
	Points, Amends int64
	Body           []byte // the annex's file
}

const postingHeadBytes = 4 * 8

// Encode implements Entry.
func (p Posting) Encode() []byte {
	data := append(make([]byte, 0, HeadBytes+postingHeadBytes+len(p.Body)), kindPosting)
	for _, word := range []uint64{p.After, uint64(p.Posted), uint64(p.Points), uint64(p.Amends)} {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return append(data, p.Body...)
}

// Visit implements Entry.
func (p Posting) Visit(h Handler) error { return h.Posting(p) }

func decodePosting(body []byte) (Entry, error) {
	if len(body) < postingHeadBytes {
		return nil, errors.New("an entry of late points is malformed")
	}
	word := func(i int) int64 { return int64(binary.LittleEndian.Uint64(body[8*i:])) }
	return Posting{uint64(word(0)), word(1), word(2), word(3), body[postingHeadBytes:]}, nil
}
