package window

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	// maxLearners is how many sets of fields get layouts of their own. The points of any others share one that has all their fields.
	maxLearners = 16
	// A layout is learnt again at once if more than one in misfitShare of its points, and minMisfits, have not suited it. That
	// minimum grows each time, so that a memtable's frames are not used up on points that nothing suits.
	misfitShare = 16
	minMisfits  = 32
	// layoutPeriods is for how many flush periods beyond the late window a layout has room for times.
	layoutPeriods = 4
)

// learner keeps a layout that suits the points with one set of fields. It changes that seldom, since rows of one layout are read together faster.
type learner struct {
	fields, whole   point.FieldSet // as in sheet.Shape
	sample          *word.Sample
	layout          *word.Layout
	points, misfits int  // since the layout was learnt or reviewed
	relearnt        int  // how often, in this flush period
	unsampled       int  // how many points are to pass before the next is sampled
	idle            bool // it has had no point in this flush period
}

// learners holds a window's learners. Only the task that follows the log may use it.
type learners struct {
	own    []*learner
	others *learner
}

// of returns the learner for the points that have some fields, and some of those whole.
func (ls *learners) of(fields, whole point.FieldSet) *learner {
	for _, l := range ls.own {
		if l.fields == fields && l.whole == whole {
			return l
		}
	}
	if len(ls.own) < maxLearners {
		ls.own = append(ls.own, &learner{fields: fields, whole: whole, sample: word.NewSample(fields)})
		return ls.own[len(ls.own)-1]
	}
	if ls.others == nil {
		ls.others = new(learner)
	}
	if fields |= ls.others.fields; fields != ls.others.fields {
		ls.others = &learner{fields: fields, sample: word.NewSample(fields)}
	}
	return ls.others
}

// endPeriod forgets the learners that have had no point since the last call.
func (ls *learners) endPeriod() {
	ls.own = slices.DeleteFunc(ls.own, func(l *learner) bool { return l.idle })
	for _, l := range ls.own {
		l.idle = true
	}
	if ls.others != nil && ls.others.idle {
		ls.others = nil
	} else if ls.others != nil {
		ls.others.idle = true
	}
}

// see samples some points, and learns a new layout if one is needed. values returns the values of point i, and meters
// is the number of meters in the window.
func (l *learner) see(times []int64, values func(i int) *point.Sparse, meters int, cfg *Config) {
	misfitting := l.misfits > max(l.points/misfitShare, minMisfits<<(2*l.relearnt))
	// The sample spans about one report of every meter, unless the latest points are what matters.
	stride := max(meters/word.SampleRows, sheet.MaxPoints) | 1
	if misfitting || l.sample.Len() < word.SampleRows {
		stride, l.unsampled = 1, 0
	}
	at := l.unsampled
	for ; at < len(times); at += stride {
		l.sample.Add(times[at], values(at))
	}
	l.unsampled = at - len(times)
	if l.layout == nil || misfitting || l.idle {
		learnt := l.sample.Learn(int64(cfg.LateWindow + layoutPeriods*cfg.Limits.LongestPeriod))
		if l.layout == nil || misfitting || learnt.Words < l.layout.Words || 2*l.sample.Misfits(learnt)+1 < l.sample.Misfits(l.layout) {
			l.layout = learnt
		}
		if l.relearnt++; l.idle {
			l.relearnt = 0
		}
		l.points, l.misfits, l.idle = 0, 0, false
	}
	l.points += len(times)
}
