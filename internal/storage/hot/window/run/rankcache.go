package run

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

const (
	// cacheLine is how many consecutive numbers share an entry. A collector's meters mostly have consecutive ones.
	cacheLine = 64
	// Numbering all the ids of a roster's page costs about as much as searching it busySearches times.
	busySearches = 4
)

// RankCache remembers where meters were found in rosters. A collector that sends its points again sends many of each meter, in
// different requests, and searching the roster was half the cost of each. The meters go by numbers that the user gives them. It takes
// about 4 bytes for each meter of a roster at most. The zero RankCache is empty, and a nil one remembers nothing.
type RankCache struct {
	// Number, unless it is nil, sets the number of each of some ids, or End. The cache then learns whole pages that are searched often.
	Number func(ids *batch.Points, numbers []uint32)

	rosters []*cachedRanks
	ids     batch.Points
}

type cachedRanks struct {
	roster   *Roster
	lines    []*[cacheLine]uint32 // each rank plus two, which turns End into 1, or 0 if it is not known
	searches []uint8              // by page, up to busySearches
	used     bool                 // since the last DropIdle
}

// get returns a meter's rank, which is End if the roster is known to lack it.
func (c *cachedRanks) get(number uint32) (rank uint32, known bool) {
	if c != nil && int(number/cacheLine) < len(c.lines) && c.lines[number/cacheLine] != nil {
		rank = c.lines[number/cacheLine][number%cacheLine]
	}
	return rank - 2, rank > 0
}

func (c *cachedRanks) put(number, rank uint32) {
	line := int(number / cacheLine)
	if line >= len(c.lines) {
		c.lines = append(c.lines, make([]*[cacheLine]uint32, line+1-len(c.lines))...)
	}
	if c.lines[line] == nil {
		c.lines[line] = new([cacheLine]uint32)
	}
	c.lines[line][number%cacheLine] = rank + 2
}

// of returns nil for a roster that nothing is known of.
func (c *RankCache) of(roster *Roster) *cachedRanks {
	for i := 0; c != nil && i < len(c.rosters); i++ {
		if own := c.rosters[i]; own.roster == roster {
			own.used = true
			return own
		}
	}
	return nil
}

// has reports whether a meter's rank in any roster is known.
func (c *RankCache) has(number uint32) bool {
	return c != nil && slices.ContainsFunc(c.rosters, func(own *cachedRanks) bool {
		rank, known := own.get(number)
		return known && rank != End
	})
}

// learn takes the rank, or End, that a cursor has just found for a meter.
func (c *RankCache) learn(roster *Roster, number, rank uint32, cursor *rosterCursor) {
	if c == nil {
		return
	}
	own := c.of(roster)
	if own == nil {
		own = &cachedRanks{roster: roster, searches: make([]uint8, roster.pages()), used: true}
		c.rosters = append(c.rosters, own)
	}
	if rank == End {
		if len(roster.keys) == 0 { // A filter turns nearly all such meters away, so the few others would each take a line.
			own.put(number, End)
		}
		return
	}
	own.put(number, rank)
	if page := rank / rosterPageIDs; c.Number != nil && own.searches[page] < busySearches {
		if own.searches[page]++; own.searches[page] == busySearches {
			c.learnPage(own, page, cursor)
		}
	}
}

// learnPage learns nothing of a page that makes no sense. A search reports that when it meets it.
func (c *RankCache) learnPage(own *cachedRanks, page uint32, cursor *rosterCursor) {
	first := page * rosterPageIDs
	c.ids.Reset(0)
	for rank := first; rank < min(first+rosterPageIDs, own.roster.count); rank++ {
		id, err := cursor.at(own.roster, rank)
		if err != nil {
			return
		}
		c.ids.Add(0, id, 0, nil)
	}
	var buffer [rosterPageIDs]uint32
	numbers := buffer[:c.ids.Len()]
	c.Number(&c.ids, numbers)
	for i, number := range numbers {
		if number != End {
			own.put(number, first+uint32(i))
		}
	}
}

// DropIdle forgets the rosters that nothing was looked up in since its last call.
func (c *RankCache) DropIdle() {
	c.rosters = slices.DeleteFunc(c.rosters, func(own *cachedRanks) bool { return !own.used })
	for _, own := range c.rosters {
		own.used = false
	}
}
