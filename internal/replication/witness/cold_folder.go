package witness

import (
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// An object is removed once coldCover others cover it. A listing need not be atomic, and must not miss both it and what replaces it.
const coldCover = 8

// folder is one group's register in a bucket.
type folder struct {
	bucket bucket.Bucket
	prefix string
}

// read returns the register, and the states whose objects may go.
func (f folder) read() (merged State, spent []State, err error) {
	var all []State
	err = f.bucket.List(f.prefix, func(name string, _ int64) error {
		if state, ours := parseName(strings.TrimPrefix(name, f.prefix)); ours {
			all = append(all, state)
		}
		return nil
	})
	for _, state := range all {
		covering := 0
		for _, other := range all {
			if other.covers(state) {
				covering++
			}
		}
		if merged = merged.Merge(state); covering > coldCover {
			spent = append(spent, state)
		}
	}
	return merged, spent, err
}

func (f folder) add(s State) error { return f.bucket.Put(f.prefix+s.name(), strings.NewReader(""), 0) }

func (f folder) remove(spent []State) {
	for _, s := range spent {
		_ = f.bucket.Delete(f.prefix + s.name()) // the next write tries again
	}
}

// name returns the state's numbers in base 36, joined by hyphens.
func (s State) name() string {
	r := s.Record
	var words []string
	for _, n := range slices.Concat([]uint64{s.Term, r.Term, r.Seq, r.Leader, uint64(len(r.InSync))}, r.InSync, r.Lists) {
		words = append(words, strconv.FormatUint(n, 36))
	}
	return strings.Join(words, "-")
}

// parseName returns false for a name that no state has, such as a folder's marker or another program's copy.
func parseName(name string) (State, bool) {
	const head = 5
	var n []uint64
	for word := range strings.SplitSeq(name, "-") {
		number, err := strconv.ParseUint(word, 36, 64)
		if err != nil {
			return State{}, false
		}
		n = append(n, number)
	}
	if len(n) < head || n[4] > uint64(len(n)-head) {
		return State{}, false
	}
	return State{Term: n[0], Record: Record{n[1], n[2], n[3], n[head : head+n[4]], n[head+n[4]:]}}, true
}
