package router

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// A LineSet holds numbers of lines. A body may have millions of bad ones, whose list would be larger than it, so each takes a bit.
// The nil LineSet is empty.
type LineSet []uint64

// Add puts a line in the set.
func (s *LineSet) Add(line uint32) {
	s.reach(int(line/64) + 1)
	(*s)[line/64] |= 1 << (line % 64)
}

// AddAll puts the lines of another set in this one.
func (s *LineSet) AddAll(other LineSet) {
	s.reach(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

func (s *LineSet) reach(words int) {
	if words > len(*s) {
		*s = append(*s, make([]uint64, words-len(*s))...)
	}
}

// Len counts the lines.
func (s LineSet) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Bytes returns the memory that the set takes.
func (s LineSet) Bytes() int { return 8 * cap(s) }

// All yields the lines in rising order.
func (s LineSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (s LineSet) String() string { return fmt.Sprint(slices.Collect(s.All())) }
