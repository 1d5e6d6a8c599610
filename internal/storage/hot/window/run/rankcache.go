package run

import "slices"

// cacheLine is how many consecutive numbers share an entry. A collector's meters mostly have consecutive ones.
const cacheLine = 64

// RankCache remembers where meters were found in rosters. A collector that sends its points again sends many of each meter, in
// different requests, and searching the roster was half the cost of each. The meters go by numbers that the user gives them. It takes
// about 5 bytes for each meter of a roster at most. The zero RankCache is empty, and a nil one remembers nothing.
type RankCache struct{ rosters []*cachedRanks }

type cachedRanks struct {
	roster *Roster
	lines  map[uint32]*[cacheLine]uint32 // one more than each rank, or 0
	used   bool                          // since the last DropIdle
}

func (c *cachedRanks) entry(number uint32) uint32 {
	if line := c.lines[number/cacheLine]; line != nil {
		return line[number%cacheLine]
	}
	return 0
}

func (c *RankCache) of(roster *Roster) *cachedRanks {
	for i := 0; c != nil && i < len(c.rosters); i++ {
		if own := c.rosters[i]; own.roster == roster {
			own.used = true
			return own
		}
	}
	return nil
}

func (c *RankCache) get(roster *Roster, number uint32) (rank uint32, known bool) {
	if own := c.of(roster); own != nil {
		rank = own.entry(number)
	}
	return rank - 1, rank > 0
}

// has reports whether a meter's rank in any roster is known.
func (c *RankCache) has(number uint32) bool {
	return c != nil && slices.ContainsFunc(c.rosters, func(own *cachedRanks) bool { return own.entry(number) > 0 })
}

func (c *RankCache) put(roster *Roster, number, rank uint32) {
	if c == nil {
		return
	}
	own := c.of(roster)
	if own == nil {
		own = &cachedRanks{roster, map[uint32]*[cacheLine]uint32{}, true}
		c.rosters = append(c.rosters, own)
	}
	line := own.lines[number/cacheLine]
	if line == nil {
		line = new([cacheLine]uint32)
		own.lines[number/cacheLine] = line
	}
	line[number%cacheLine] = rank + 1
}

// DropIdle forgets the rosters that nothing was looked up in since its last call.
func (c *RankCache) DropIdle() {
	c.rosters = slices.DeleteFunc(c.rosters, func(own *cachedRanks) bool { return !own.used })
	for _, own := range c.rosters {
		own.used = false
	}
}
