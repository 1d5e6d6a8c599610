package cluster

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// ReadsAlike reports whether the next rules store each line that these take, and in the same fields.
func (s *Series) ReadsAlike(next *Series) bool {
	keeps := func(old, next Names) bool {
		return slices.Contains(next, Every) || !slices.ContainsFunc(old, func(name string) bool { return !slices.Contains(next, name) })
	}
	return slices.Equal(s.FieldTags, next.FieldTags) && keeps(s.IgnoreTags, next.IgnoreTags) && keeps(s.Measurements, next.Measurements)
}

func (s *Series) lists() [3]*Names { return [...]*Names{&s.IgnoreTags, &s.FieldTags, &s.Measurements} }

// AppendRules appends the rules in the form in which a write names them.
func (s *Series) AppendRules(to []byte) []byte {
	for _, names := range s.lists() {
		to = binary.AppendUvarint(to, uint64(len(*names)))
		for _, name := range *names {
			to = append(binary.AppendUvarint(to, uint64(len(name))), name...)
		}
	}
	return to
}

// Admits reports whether these rules bear out what a router has made of lines by some others, which AppendRules wrote.
func (s *Series) Admits(rules []byte) bool {
	var room [256]byte
	if bytes.Equal(rules, s.AppendRules(room[:0])) {
		return true
	}
	var used Series
	r := varint.Reader{Rest: rules}
	for _, names := range used.lists() {
		for range r.Below(len(r.Rest)) {
			*names = append(*names, string(r.Bytes()))
		}
	}
	if s.Unclaimed() {
		used.Measurements = nil // The stores may have named the first while control was away.
	}
	return !r.Bad && used.ReadsAlike(s)
}
