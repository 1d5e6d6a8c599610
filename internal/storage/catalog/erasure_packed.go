package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Every checkpoint and manifest has all of a group's erasures, and one takes over 100 bytes as JSON. So many are packed into one string.

// ManyErasures is the number from which they are packed.
const ManyErasures = 1024

var errBadErasures = errors.New("its erasures are malformed")

// packedErasures returns the erasures as bytes, or nil if they are to be spelled as a list.
func (c *Catalog) packedErasures() []byte {
	if len(c.Erasures) < ManyErasures || c.Format < cluster.FormatShelf {
		return nil
	}
	// The erasures of one delete differ only in their meters, so all else is spelled once.
	places := map[Erasure]int{}
	packed, last := binary.AppendUvarint(make([]byte, 0, 8*len(c.Erasures)), uint64(len(c.Erasures))), ""
	for _, e := range c.Erasures {
		shared := 0
		for shared < min(len(last), len(e.Meter)) && last[shared] == e.Meter[shared] {
			shared++
		}
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(shared)), uint64(len(e.Meter)-shared))
		packed = append(packed, e.Meter[shared:]...)
		last, e.Meter = e.Meter, ""
		if place, known := places[e]; known {
			packed = binary.AppendUvarint(packed, uint64(place))
		} else {
			packed = e.appendTerms(binary.AppendUvarint(packed, uint64(len(places))))
			places[e] = len(places)
		}
	}
	return packed
}

func (e Erasure) appendTerms(dst []byte) []byte {
	for _, n := range [...]int64{int64(e.Edit), e.From, e.To, e.Posted, e.Below} {
		dst = binary.AppendVarint(dst, n)
	}
	if e.Cut {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// UnmarshalJSON reads a list, or a string of packed erasures.
func (all *Erasures) UnmarshalJSON(text []byte) error {
	if !bytes.HasPrefix(text, []byte(`"`)) {
		return json.Unmarshal(text, (*[]Erasure)(all))
	}
	var packed []byte
	if err := json.Unmarshal(text, &packed); err != nil {
		return err
	}
	r := varint.Reader{Rest: packed}
	*all = make(Erasures, r.Below(len(packed)))
	var terms []Erasure
	var meter []byte
	for i := range *all {
		meter = append(meter[:r.Below(len(meter)+1)], r.Bytes()...)
		place := r.Below(len(terms) + 1)
		if place == len(terms) {
			terms = append(terms, Erasure{Edit: uint64(r.Int()), From: r.Int(), To: r.Int(), Posted: r.Int(), Below: r.Int(), Cut: r.Below(2) == 1})
		}
		(*all)[i] = terms[place]
		(*all)[i].Meter = string(meter)
	}
	if r.Bad || len(r.Rest) > 0 {
		return errBadErasures
	}
	return nil
}
