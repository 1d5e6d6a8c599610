package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Nothing in steady traffic shows whether senders keep a schedule or wait for their answers: behind a proxy both come back on
// the connections that were answered last. So now and then a router withholds its answers for two beats, and counts. Senders that
// were waiting for an earlier answer have come by the end of the first. Whoever still comes in the second waits for none.
// The points go to their groups all the while. See journal/pools.md.

const (
	// A finding stands for leastStand beats, and four times as long each time that it is repeated, up to mostStand.
	leastStand, mostStand = 12, 200
)

// A finding is what a headcount shows.
type finding uint8

const (
	nothingYet finding = iota
	scheduled          // requests went on coming
	waiting            // they ran out
	unclear            // they ran out, but so they do by chance, and at the end of a burst
)

// headcount finds out whether the senders wait for their answers. The zero headcount knows nothing.
type headcount struct {
	found finding // scheduled or waiting, once it is known
	crowd int     // the requests that were open at the end of the last count
	usual float64 // the arrivals in a beat before that count
	stand int     // for how many beats the finding stands
	age   int     // the beats since then
	// outgrown is set once more requests than the crowd have been open.
	outgrown bool

	beatsLeft int     // of the count that is under way
	returns   float64 // the arrivals in its first beat
	doubted   int     // how many answers the count before it withheld, if that was unclear
	withheld  []answer
}

func (c *headcount) underWay() bool { return c.beatsLeft > 0 }

// takeAsScheduled stands in for a count, while the senders' connections show that they wait for no answer.
func (c *headcount) takeAsScheduled(usual float64) {
	*c = headcount{found: scheduled, usual: usual, stand: leastStand}
}

// due ages the finding by a beat, and reports whether it is time to count again.
func (c *headcount) due(usual float64, open int, step time.Duration) bool {
	c.age++
	c.outgrown = c.outgrown || open > c.crowd
	switch changed := usual < c.usual/2 || usual > c.usual*3/2; {
	case changed && c.age >= leastStand:
		return true
	case c.found == waiting && step < rpc.BeatLength && !c.outgrown:
		return false // The senders are as many as they were, and a count would only hold them up.
	}
	return c.age >= c.stand
}

func (c *headcount) begin(usual float64) {
	c.usual, c.beatsLeft = usual, 2
}

// add takes the arrivals of a beat, and the requests that are open at its end. Any finding but nothingYet frees the withheld answers.
func (c *headcount) add(arrivals float64, open int) finding {
	c.beatsLeft--
	ranOut := 2*arrivals < c.usual
	if c.underWay() {
		c.returns = arrivals
		// Senders that are taken to wait lose each beat of the count, and have often run out in the first.
		if !ranOut || c.found == scheduled {
			return nothingYet
		}
	}
	doubted := c.doubted
	c.beatsLeft, c.doubted = 0, 0
	c.crowd, c.outgrown = open, false
	switch {
	case !ranOut:
		return c.settle(scheduled)
	case c.found != scheduled:
		return c.settle(waiting)
	case doubted > 0 && 2*c.returns >= float64(doubted):
		return c.settle(waiting) // They came back as soon as they had their answers, and ran out again.
	case doubted == 0 && len(c.withheld) > 0:
		c.doubted, c.beatsLeft = len(c.withheld), 2
	}
	c.age = 0
	return unclear
}

func (c *headcount) settle(found finding) finding {
	if found != c.found {
		c.stand = 0
	}
	c.found, c.age = found, 0
	c.stand = min(max(4*c.stand, leastStand), mostStand)
	return found
}
