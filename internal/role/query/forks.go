package query

import (
	"slices"
	"time"
)

// A stream's pages are made one after another, on one core. So where a store has more cores, and more work than the router, an answer
// forks the stream after its first page.

const (
	// An answer forks each unfinished stream at most maxForks times. Forks by ids make it maxKeyStreams in all at most, and forks by
	// time maxTimeStreams.
	maxForks, maxKeyStreams, maxTimeStreams = 7, 128, 32
	// Each fork by time must have about forkRows of each meter, since it finds every meter anew.
	forkRows = 480
	// farSpans is how many times the span of a first page's rows a bound may lie from them, and still guide a fork.
	farSpans = 4
)

// fork hands parts of what remains of the stream to new streams, so that its store scans them side by side.
func (s *stream) fork() []*stream {
	most := func(streams int) int { return min(maxForks, streams/s.answer.unfinished-1, s.usefulStreams()-1) }
	if s.page.meters == 0 || !s.req.op.stepped() && s.req.op != opNewest {
		return nil
	}
	if cuts := s.keyCuts(); len(cuts) >= min(maxForks/2, most(maxTimeStreams)) || !s.req.op.stepped() || s.req.survey.isReport() {
		return s.forkByKeys(cuts, min(len(cuts), most(maxKeyStreams)))
	}
	forks := s.forkByTime(most(maxTimeStreams), s.answer.grain)
	for _, later := range forks {
		s.partial, later.partial = true, true
	}
	return forks
}

// usefulStreams returns how many the stream's store can work on at once. In a report with many cells each stream sends them all,
// so there are only enough to fill the cores that its group shares with the answer's others.
func (s *stream) usefulStreams() int {
	cores, view := int(s.page.cores), s.answer.began
	if !s.req.survey.isReport() || s.req.survey.byMeter || s.page.flags&flagFull == 0 {
		return cores
	}
	stores := map[string]bool{}
	for _, group := range groupsOf(s.answer.partitions) {
		for i := 0; int(group) < len(view.Groups) && i < len(view.Groups[group].Members); i++ {
			stores[view.Groups[group].Members[i].Node] = true
		}
	}
	groupsOfStore := max(1, s.answer.unfinished/max(1, len(stores)))
	return (cores + groupsOfStore - 1) / groupsOfStore
}

// keyCuts returns the ids, in order, at which the rest of the stream is known to divide into similar parts.
func (s *stream) keyCuts() (cuts []string) {
	sel := &s.req.sel
	if len(sel.Meters) > 0 {
		first, _ := slices.BinarySearch(sel.Meters, s.req.resume.meter+"\x00")
		return sel.Meters[first:]
	}
	for _, p := range s.partitions {
		if p.Keys.Start > s.req.resume.meter && sel.Keys.Contains([]byte(p.Keys.Start)) {
			cuts = append(cuts, p.Keys.Start)
		}
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// forkByKeys divides the stream at n of the cuts.
func (s *stream) forkByKeys(cuts []string, n int) (forks []*stream) {
	for part := n; part > 0; part-- {
		cut, later := cuts[part*(len(cuts)+1)/(n+1)-1], s.part()
		later.req.resume, later.head.meter, later.divided = position{meter: cut}, []byte(cut), true
		if end, _ := slices.BinarySearch(s.req.sel.Meters, cut); end > 0 {
			s.req.sel.Meters = s.req.sel.Meters[:end]
		} else {
			s.req.sel.Keys.End = cut
		}
		forks = append(forks, later)
	}
	return forks
}

// forkByTime divides the stream's time at most n times. The first page shows where the points lie, and whether each meter has enough to share out.
func (s *stream) forkByTime(n int, grain int64) (forks []*stream) {
	p := &s.page
	if p.meters < 2 {
		return nil
	}
	// The first meters may have been here for only a part of the range. A bound that is far off is no guide.
	from, to, seen := p.earliest, p.latest, max(1, p.latest-p.earliest)
	if (from-s.req.sel.From)/seen < farSpans {
		from = s.req.sel.From
	}
	if (s.req.sel.To-to)/seen < farSpans {
		to = s.req.sel.To
	}
	parts := min(int64(n)+1, p.scanned/p.meters*max(1, (to-from)/seen)/int64(s.answer.reader.forkRows))
	if parts < 2 {
		return nil
	}
	// Hot chunks end at whole hours and cold ones at whole days, and one that a cut divides is decoded twice.
	width := (to - from) / parts
	if width >= int64(time.Hour) && int64(time.Hour)%grain == 0 {
		grain = int64(time.Hour)
	}
	if width >= int64(time.Hour) && p.flags&flagCold != 0 && day%grain == 0 {
		grain = day
	}
	s.allowance = max(min(s.allowance, minPageBytes), s.allowance/int(parts))
	for part := parts - 1; part > 0; part-- {
		if cut := roundDown(from+width*part+grain/2, grain); s.req.sel.From < cut && cut < s.req.sel.To {
			later := s.part()
			later.req.sel.From, later.divided = cut, true
			s.req.sel.To, forks = cut, append(forks, later)
		}
	}
	return forks
}
