package router

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/lineproto"
)

// A class is how urgent some points are. Live ones go first, and the others have a floor.
type class uint8

const (
	live class = iota
	backfill
	late // older than the late window, and so in lanes of their own
	classes
)

const (
	// Points are backfill if the newest is older than backfillAge. While fresher ones come, as they have within freshFor, freshAge is enough.
	backfillAge, freshAge, freshFor = time.Minute, 5 * time.Second, time.Second
	// However many live points come, the others get one part in floorShare of the router's time and of each group's credit.
	floorShare = 8
)

// classAt judges points within the late window by the age of the newest.
func (r *Router) classAt(age, now time.Duration) class {
	freshUntil := time.Duration(r.freshUntil.Load())
	switch {
	case age > backfillAge, age > freshAge && now < freshUntil:
		return backfill
	case age <= freshAge && freshUntil-now < freshFor/2: // Renewing it seldom keeps processors from contending for it.
		r.freshUntil.Store(int64(now + freshFor))
	}
	return live
}

// guessClass judges a body by its first and last lines, and also returns the age of live ones. That decides only how long it waits.
func (r *Router) guessClass(lines []byte, unit, now time.Duration) (_ class, age time.Duration) {
	newest, found := lineproto.NewerEnd(lines, unit)
	view := r.agent.View()
	switch age = time.Duration(view.Clock.Now() - newest); {
	case !found || !view.Formed():
		return live, 0
	case newest < view.Oldest():
		return late, 0
	case r.classAt(age, now) == backfill:
		return backfill, 0
	}
	return live, min(max(age, 0), freshAge)
}
