package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A scheme moves only future points, so by itself it evens out the disks over a whole hot retention. This file moves replicas, with
// the bytes that they have stored, where that wait is too long. Disks that merely follow the stores' loads never qualify.

const (
	levelEvery = 5 * time.Second
	// A store takes a replica only from one whose disk is fuller by leastGap.
	leastGap = 0.1
	// It must also hold under fewBytes of that store's bytes, which is less than the autopilot lets loads differ.
	fewBytes = 0.55
	// From a disk that is over crampedFill, any store may take a replica that leaves its own under easyFill.
	crampedFill, easyFill = 0.85, 0.7
	// A group is slight if it has under one part in slightPart of a store's bytes.
	slightPart = 16
	// dropTime is how long a store takes to remove a replica that has left its group, and to report the room.
	dropTime = 30 * time.Second
)

// A drop remembers the size of the replicas that were last seen leaving a store, for dropTime.
type drop struct {
	bytes int64
	until time.Duration
}

// lingering takes the bytes that are leaving now, and returns those that the store's disk may still hold.
func (d *drop) lingering(leaving int64, now time.Duration) int64 {
	if leaving >= d.bytes || now >= d.until {
		*d = drop{leaving, now + dropTime}
	}
	return d.bytes
}

// A stock is a store with the bytes that it is to hold, and the most that it could hold.
type stock struct {
	*host
	bytes, capacity int64
}

func (s stock) fillWith(more int64) float64 { return fraction(s.bytes+more, s.capacity) }

// relievedBy reports whether moving some bytes to another store is worth the copy. No move that it allows can be followed by the reverse.
func (s stock) relievedBy(taker stock, bytes int64) bool {
	if bytes*slightPart < s.bytes || s.fillWith(0)-taker.fillWith(0) < leastGap || taker.fillWith(bytes) > s.fillWith(-bytes/2) {
		return false
	}
	return float64(taker.bytes) < fewBytes*float64(s.bytes) || s.fillWith(0) > crampedFill && taker.fillWith(bytes) < easyFill
}

// level moves at most one replica off each store, the fullest first, to the emptiest store that can take one.
func (r *roster) level() {
	p := r.planner
	if !r.view.Settings.Autopilot || p.shaken() || p.now-p.levelled < levelEvery {
		return
	}
	p.levelled = p.now
	var stocks []*stock
	for _, h := range r.ready {
		// A store that is copying or dropping a replica has a disk that is not yet as full as it will be.
		settled := h.state.keepsUp && h.outgoing == 0 && h.incoming == 0 && p.now-h.state.firstHeard >= effectTime
		if disk := h.state.usage; settled && !h.maintained && !h.reserved && disk.DiskTotal > 0 {
			stocks = append(stocks, &stock{h, h.held, h.held + max(0, disk.DiskFree-disk.Reserve())})
		}
	}
	byFill := func(a, b *stock) int { return cmp.Compare(a.fillWith(0), b.fillWith(0)) }
	slices.SortStableFunc(stocks, byFill)
	for _, giver := range slices.Backward(slices.Clone(stocks)) {
		if p.front.narrow && giver.fillWith(0) <= crampedFill {
			break // Moving the front evens out the disks with no copy.
		}
		for _, taker := range stocks {
			if giver.incoming > 0 || giver.fillWith(0)-taker.fillWith(0) < leastGap {
				break
			}
			if r.handOverBytes(giver, taker) {
				slices.SortStableFunc(stocks, byFill)
				break
			}
		}
	}
}

// handOverBytes moves the largest replica that is worth it and keeps its group's zones apart. It reports whether there was one.
func (r *roster) handOverBytes(giver, taker *stock) bool {
	var best *team
	for _, t := range giver.teams {
		if t.record == nil || !giver.relievedBy(*taker, t.bytes) || t.inZone(taker.Zone, giver.host) > t.inZone(giver.Zone, giver.host) {
			continue
		}
		if (best == nil || t.bytes > best.bytes) && t.change.Reason == "" && t.admits(taker.host) && taker.fits(t) && r.steady(t) {
			best = t
		}
	}
	if best == nil || r.planner.tight(taker.Name) {
		return false
	}
	reason := fmt.Sprintf("store %s has filled %.0f%% of its room, and %s only %.0f%%", giver.Name, 100*giver.fillWith(0), taker.Name, 100*taker.fillWith(0))
	if !best.replace(giver.host, taker.host, reason) {
		return false
	}
	giver.bytes, taker.bytes = giver.bytes-best.bytes, taker.bytes+best.bytes
	return true
}
