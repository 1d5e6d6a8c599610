package annex

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Origin says where a point comes from. That of an ordinary write is zero.
type Origin struct {
	Version point.Version
	// Salvaged is set if the cluster has stored the point before. It is then a Repeat if a later edit has taken its place.
	Salvaged bool
	// Resumed is set if it is salvaged from a history that went on from the group's own. A row of a later replace then has all the
	// stored row's corrections, or later ones.
	Resumed bool
	// History is 0, or counts from 1 in the batch's History.
	History int32
}

func (b *Batch) origin(i int) Origin {
	if b.Origins == nil {
		return Origin{}
	}
	return b.Origins[i]
}

// mayPost reports whether the open window takes no more of a point, and whether sums would know that a replace has changed it.
func (g Closed) mayPost(points *batch.Points, i int, origin Origin) bool {
	time := points.Times[i]
	if origin.Version.Replaces() {
		claim := g.Catalog.Claims.Of(points.Meter(i))
		return claim.Replaces && claim.Span().Contains(time) && origin.Version.Edit() <= g.Catalog.LastEdit
	}
	return time < g.Floor || g.Catalog.Closes(points.Meter(i), time)
}

// Claims returns those that the group must add before it can post some points of a version. They are wider than that needs, so
// that the next points may need none.
func (g Closed) Claims(points *batch.Points, version point.Version) catalog.Claims {
	const step = int64(time.Hour)
	var claims []catalog.Claim
	for i, time := range points.Times {
		if time >= g.Catalog.PostableFrom() && !g.mayPost(points, i, Origin{Version: version}) {
			keys, from := point.MeterRange(string(points.Meter(i))), point.AlignDown(time, step)
			claims = append(claims, catalog.Claim{Start: keys.Start, End: keys.End, From: from, To: max(time+1, min(from+step, g.Floor)), Replaces: version.Replaces()})
		}
	}
	return catalog.JoinClaims(claims)
}

// editState is what edits have done to one point.
type editState struct {
	version point.Version // of its stored row
	erased  uint64        // the number of its last erasure
	changed bool          // it has taken a value
}

// lookUpEdits returns the edit state of each distinct point, or nil if no edit has touched any. The stored rows must have been looked up.
func (c *comparison) lookUpEdits(edits *catalog.Edited, files []*File) (all []editState, err error) {
	var stored []int // the meters with a point that a replace may have stored
	for m := 0; m < len(c.meters) && edits.EditedUntil > 0; m++ {
		id := c.points.Meter(c.firsts[m])
		erasures, claim := edits.Erasures.Of(id), edits.Claims.Of(id)
		if len(erasures) == 0 && !claim.Replaces {
			continue
		}
		if all == nil {
			all = make([]editState, len(c.times))
		}
		for n := c.starts[m]; n < c.starts[m+1]; n++ {
			if all[n].erased = erasures.LastAt(c.times[n]); claim.Span().Contains(c.times[n]) && fieldsOf(c.row(n)) != 0 {
				stored = append(stored, m)
			}
		}
	}
	stored = slices.Compact(stored)
	for i := 0; i < len(files) && len(stored) > 0 && err == nil; i++ {
		err = c.lookUpVersions(files[i], stored, all)
	}
	return all, err
}

func (c *comparison) lookUpVersions(f *File, meters []int, all []editState) error {
	source := Source{From: f.From, To: f.To, Scan: f.scanWhole}
	return c.search([]Source{source}, meters, point.AllFields, func(m int, s *Source) (from, to int64) {
		return max(c.times[c.starts[m]], s.From), min(c.times[c.starts[m+1]-1]+1, s.To)
	}, func(m int, rows *point.Series) bool {
		for row, time := range rows.Times {
			if n, found := slices.BinarySearch(c.timesOf(m), time); found {
				all[c.starts[m]+n].version = versionIn(rows, f.Fields(), row)
			}
		}
		return true
	})
}

// begin empties the point's stored row if that is hidden, and returns the edit state of what is left.
func (s editState) begin(row []point.Value) editState {
	if s.version.Rank() >= s.erased {
		return s
	}
	for field := range row {
		row[field] = point.Missing
	}
	return editState{erased: s.erased}
}

// take gives the point's row the offered values, as far as their origin allows, and returns their outcome.
func (s *editState) take(row, values []point.Value, origin Origin) point.Outcome {
	var lacked, differing point.FieldSet
	for field, value := range values {
		switch had := row[field]; {
		case value == point.Missing || value == had:
		case had == point.Missing:
			lacked = lacked.With(field)
		default:
			differing = differing.With(field)
		}
	}
	taken, version, settled := lacked, origin.Version, differing == 0
	if s.version.Replaces() || origin.Version.Replaces() {
		taken, version, settled = s.contest(row, values, origin)
	}
	switch hidden := origin.Version.Rank() < s.erased; {
	case hidden && (origin.Salvaged || lacked|differing == 0):
		return point.Repeat
	case hidden || !settled:
		return point.Conflict
	// A replace that changes no value still stores its version, so that an earlier one cannot be salvaged over it.
	case taken == 0 && (version == s.version || !version.Replaces()):
		return point.Repeat
	}
	for field := range taken.All() {
		row[field] = values[field]
	}
	s.version, s.changed = version, s.changed || taken != 0
	return point.Stored
}

// contest compares the ranks of the stored and the offered values, field by field. It returns the fields that the row is to take, its
// version afterwards, and whether each value that loses does so with good reason.
func (s *editState) contest(row, values []point.Value, origin Origin) (taken point.FieldSet, version point.Version, settled bool) {
	var ranks [point.MaxFields]point.RankRange
	for field := range fieldsOf(row).All() {
		ranks[field] = s.version.RankOf(field)
	}
	before, rank := ranks, origin.Version.Rank()
	for field := range fieldsOf(values).All() {
		offered, stored := point.RankRange{Least: rank, Most: rank}, &ranks[field]
		// Within one replace the first value stands.
		wins := rank > s.version.Rank() || rank == s.version.Rank() && !s.version.Sets(field)
		if origin.Salvaged {
			offered = origin.Version.RankOf(field)
			wins = offered.Least > stored.Most || origin.Resumed && rank > s.version.Rank() && offered.Most > stored.Least
		}
		switch {
		case values[field] == row[field]:
			*stored = point.RankRange{Least: max(stored.Least, offered.Least), Most: max(stored.Most, offered.Most)}
		case wins || row[field] == point.Missing:
			*stored, taken = offered, taken.With(field)
		case !origin.Salvaged || offered.Most >= stored.Least:
			return 0, s.version, false
		}
	}
	if version = s.version; ranks == before {
		return taken, version, true
	}
	if rank > version.Rank() {
		version = origin.Version
	}
	return taken, version.WithRanks(ranks[:len(row)]), true
}
