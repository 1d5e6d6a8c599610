package query

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// size is a router's guess at what a query will cost, made before it asks any store. A wrong guess changes no answer.
type size uint8

const (
	// A small query has memory of its own on the router, and goes first on the stores. If its first pages, which are short, do not
	// finish it, it goes on as a middling one.
	small size = iota
	// A listing one is small too, but reads many meters. It is apart, so that hundreds of those hold up no query for a few.
	listing
	// Middling and bulk queries are both large, and each waits its turn behind its like.
	middling
	bulk
	sizes // how many there are
)

const (
	// These bound the work of a small and a middling query.
	smallQueryWork, middlingQueryWork = 1 << 22, 1 << 26
	// The guess takes meters to report at usualInterval, a partition to have partitionMeters, and a part of one partMeters.
	usualInterval               = 15 * time.Second
	partitionMeters, partMeters = 20_000, 1000
	// fewMeters is the most that a small query may list without being a listing one.
	fewMeters = 8
	// meterWork is what finding a meter costs, counted in rows.
	meterWork = 256
)

func guessSize(op operation, sel point.Selector, partitions []*timeline.Partition, view *cluster.View) size {
	work := float64(meterWork)
	if op != opNewest {
		to := min(sel.To, max(sel.From, view.Clock.Time))
		hotFrom := min(max(sel.From, edgesOf(view).cold), to)
		work += float64(to-hotFrom)/float64(usualInterval) + summaryWork*float64(hotFrom-sel.From)/float64(max(1, view.Settings.ColdBucket))
	}
	switch work *= float64(guessMeters(sel, partitions)); {
	case work <= smallQueryWork && (len(sel.Meters) > fewMeters || len(sel.Meters) == 0 && sel.From < edgesOf(view).cold):
		return listing
	case work <= smallQueryWork:
		return small
	case work <= middlingQueryWork:
		return middling
	}
	return bulk
}

func guessMeters(sel point.Selector, partitions []*timeline.Partition) int {
	if len(sel.Meters) > 0 {
		return len(sel.Meters)
	}
	meters := partMeters
	for _, p := range partitions {
		// The partitions at the end of the range hold each id once.
		if p.Until >= sel.To && p.Keys.Start >= sel.Keys.Start && block.LowerEnd(p.Keys.End, sel.Keys.End) == p.Keys.End {
			meters += partitionMeters
		}
	}
	return meters
}
