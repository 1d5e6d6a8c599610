package durable

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// A hole in a damaged log may hide the first entry of a leadership, and with it the id. The lineage then has a placeholder from the
// start of the hole on, with the term of the entry after it.

// PutPast is Put for a log whose last readable entry before e has some index and term.
func (l Lineage) PutPast(index, term uint64, e wal.Entry) Lineage {
	if e.Index > index+1 && e.Term != term && e.Type != EntryLeadership {
		l = slices.Concat(l, Lineage{{ID: forgotten, Term: e.Term, First: index + 1}})
	}
	return l.Put(e)
}

// Hidden reports whether the leadership is such a placeholder.
func (l Leadership) Hidden() bool { return l.ID == forgotten && l.Term != 0 }

// Reveal returns l with the leaderships of another lineage in place of the hidden ones. It takes only those that follow l's own
// without a seam, since a term can recur after one.
func (l Lineage) Reveal(other Lineage) Lineage {
	for i := 0; i < len(l); i++ {
		hidden := l[i]
		if !hidden.Hidden() || !other.Allows(l.Stamp(hidden.First-1)) {
			continue
		}
		later := other[len(other.UpTo(hidden.First-1)):]
		n := slices.IndexFunc(later, func(r Leadership) bool { return !r.Seamless() || r.Term >= hidden.Term })
		if n >= 0 && later[n].Seamless() && later[n].Term == hidden.Term {
			l = slices.Concat(l[:i], later[:n+1], l[i+1:])
		}
	}
	return l
}
