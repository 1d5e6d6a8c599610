package sheet

import (
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// IdentityBytes is the length of the identity that ends a sheet.
const IdentityBytes = 8

// Parts is a sheet's bytes before its identity, divided where its ids begin.
type Parts struct {
	Head, IDs []byte
	Identity  uint64
}

// Size returns the length of the whole sheet.
func (p Parts) Size() int { return len(p.Head) + len(p.IDs) + IdentityBytes }

// DecodeFirst is Decode for only the first sheet of data.
func (p *Points) DecodeFirst(data []byte) (Parts, error) {
	p.reset()
	d := varint.Reader{Rest: data}
	if p.addSheet(&d); d.Bad {
		return Parts{}, errMalformed
	}
	s, end := &p.Sheets[0], len(data)-len(d.Rest)-IdentityBytes
	return Parts{data[:end-s.idBytes], data[end-s.idBytes : end], s.Identity}, nil
}

// NumbersOf returns, in some room, the numbers of the sheet that has a head.
func NumbersOf(head []byte, room *[MaxPoints]uint32) ([]uint32, error) {
	d := varint.Reader{Rest: head}
	numbers := room[:readCount(&d)]
	if readNumbers(&d, numbers); d.Bad {
		return nil, errMalformed
	}
	return numbers, nil
}
