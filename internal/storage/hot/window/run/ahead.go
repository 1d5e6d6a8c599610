package run

import "slices"

// Reads that miss the page cache cost a third as much if the device works on several at once. So a Finder can begin the reads of
// some look-ups without waiting: first those of the rosters, and then those of the runs. If the first look-up finds all its pages cached,
// the others are left alone. Errors are left to Collect.

// MaxAhead is how many look-ups are worth beginning together.
const MaxAhead = 32

// Want is a look-up that is to come.
type Want struct {
	ID       []byte
	From, To int64
	Number   uint32 // for a Finder with a Recall
}

// BeginRanks begins the reads that give the ranks of the wanted meters. It reports whether BeginRows would have to wait for them.
func (f *Finder) BeginRanks(runs []*Run, wants []Want) (waits bool) {
	f.rosters = f.rosters[:0]
	for _, r := range runs {
		if slices.Contains(f.rosters, r.Roster) {
			continue
		}
		f.rosters = append(f.rosters, r.Roster)
		for i, last := 0, -1; i < len(wants); i++ {
			if f.cache().has(wants[i].Number) {
				continue // Other rosters seldom have it too.
			}
			if f.ChooseWanted(&wants[i]); !r.Roster.keys.Admits(f.hash) {
				continue
			}
			page := r.Roster.pageOf(f.id)
			if page == last {
				continue
			}
			if last = page; !f.roster.try(r.Roster, page) {
				waits = true
			} else if !waits {
				_, _ = f.rankIn(r.Roster)
				break
			}
		}
	}
	clear(f.rosters)
	f.missed = waits
	return waits
}

// BeginRows begins the reads of the wanted meters' rows. It follows BeginRanks.
func (f *Finder) BeginRows(runs []*Run, wants []Want) {
	for i := 0; i < len(wants) && (i == 0 || f.missed); i++ {
		f.ChooseWanted(&wants[i])
		for _, r := range runs {
			if rank, _ := f.rankFor(r, wants[i].From, wants[i].To); rank != End && !f.cursorFor(r).try(r, rank) {
				f.missed = true
			}
		}
	}
}
