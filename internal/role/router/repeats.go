package router

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// When a request is stored in part, most senders repeat all of it at once. Beside one full group, the others would store each batch
// again and again, and the router would read it as often. So the door knows the parts that it has refused when they return. Their
// requests then wait whole, and it stops refusing laggards' points early. See journal/collapse.md.

// habitLasts is for how long one repeat shows that the router's senders repeat what is refused.
const habitLasts = time.Minute

// refusedParts remembers what the door has refused of requests whose other parts it let go.
type refusedParts struct {
	// hashes has those of the last few thousand. A wrong guess costs only time, so a later one may take any place.
	hashes     [8192]uint64
	habitUntil time.Duration
}

func (r *refusedParts) placeOf(hash uint64) *uint64 { return &r.hashes[hash%uint64(len(r.hashes))] }

func (r *refusedParts) add(w *waiter) {
	if !w.split {
		return
	}
	for _, p := range w.postings {
		hash := p.first.hash()
		*r.placeOf(hash) = hash
	}
}

// includeAny reports whether a request has one of the parts, for a group that is still short of credit.
func (r *refusedParts) includeAny(postings []posting, now time.Duration) bool {
	for _, p := range postings {
		if demand := p.to.demands[p.first.class]; !demand.wanted && !demand.lags {
			continue
		}
		if hash := p.first.hash(); *r.placeOf(hash) == hash {
			r.habitUntil = now + habitLasts
			return true
		}
	}
	return false
}

// comeAgain reports whether any part has lately returned. An early refusal then frees no sender.
func (r *refusedParts) comeAgain(now time.Duration) bool {
	return r.habitUntil != 0 && now < r.habitUntil
}

func (p *parcel) hash() uint64 {
	if p.bundles != nil {
		return xxhash.Sum64(p.bundles)
	}
	return xxhash.Sum64(p.records)
}
