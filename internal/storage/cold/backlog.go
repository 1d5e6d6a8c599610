package cold

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// repayment is the part of the time that passes by which a forgiven lag must shrink.
const repayment = 0.1

// backlog says how late a group's handovers are, so that their deadline follows from their data's age. One that started again with
// each step would let the lag grow while no step was late.
//
// A shorter retention, an import or a long stop makes days of data due at once. That is no reason to take time from live writes. Only
// lag that grows with the clock comes of slow work, so any other is forgiven, and has to be repaid by degrees.
type backlog struct {
	seen          bool
	seenAt        time.Duration
	lag, forgiven time.Duration
}

// observe takes the present lag, and returns the part of it that counts.
func (b *backlog) observe(lag, now time.Duration) time.Duration {
	passed := now - b.seenAt
	if !b.seen {
		passed = 0
	}
	jump := max(0, lag-b.lag-passed)
	repaid := time.Duration(repayment * float64(passed))
	b.forgiven = min(lag, max(0, b.forgiven-repaid)+jump)
	b.seen, b.seenAt, b.lag = true, now, lag
	return lag - b.forgiven
}

// handoverLeft returns how long the oldest hot width may yet stay hot, if it is due. It is overdue once the next width is due too.
func (k *Keeper) handoverLeft() (left time.Duration, due bool) {
	first, width := k.catalog.HotFrom(), k.ages.widths[0]
	var lag time.Duration
	if due = first < k.dueBelow(); due {
		stay := k.settings.HotRetention + max(min(k.ages.lag, k.settings.HotRetention/8), k.settings.FeedLag())
		lag = max(0, time.Duration(k.group.Aged()-point.AlignDown(first, width)-width)-stay)
	}
	return time.Duration(width) - k.backlog.observe(lag, k.tier.Runtime.Elapsed()), due
}
