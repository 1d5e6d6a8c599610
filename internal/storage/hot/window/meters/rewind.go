package meters

import (
	"cmp"
	"slices"
)

// A history is written while Apply goes on. If it showed the points that came meanwhile, a replay would have to look each of them up, with
// nothing cached yet, which took as long as all its other work. So the table keeps the times that those points have replaced.

// maxRewound bounds the times that are kept. It is about a second's points of a busy group.
const maxRewound = 1 << 18

// rewind has the newest times that some meters had when it began.
type rewind struct {
	pages [][]rewound // by number/PageMeters, each in order of arrival
	room  int
}

type rewound struct {
	number uint32
	until  int64
}

// BeginRewind makes AppendHistory give each meter the newest time that it has now, as far as there is room to keep those.
func (t *Table) BeginRewind() {
	t.rewind = rewind{pages: make([][]rewound, t.Len()/PageMeters+1), room: maxRewound}
}

// EndRewind frees what has been kept since BeginRewind.
func (t *Table) EndRewind() { t.rewind = rewind{} }

// keep takes the states of some meters that are about to change.
func (r *rewind) keep(numbers []uint32, states []*state) {
	for i, number := range numbers {
		if page := int(number / PageMeters); page < len(r.pages) {
			r.pages[page] = append(r.pages[page], rewound{number, states[i].until})
		}
	}
	r.room -= len(numbers)
}

// within returns the earliest of the kept times of each meter in [from, to), by rising number.
func (r *rewind) within(from, to int) (all []rewound) {
	for page := from / PageMeters; page < len(r.pages) && page*PageMeters < to; page++ {
		all = append(all, r.pages[page]...)
	}
	all = slices.DeleteFunc(all, func(w rewound) bool { return int(w.number) < from })
	slices.SortFunc(all, func(a, b rewound) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.until, b.until)) })
	return slices.CompactFunc(all, func(a, b rewound) bool { return a.number == b.number })
}
