package router

import (
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// The parts of the memory for writes that a router has, each as a floor and a ceiling. The port has the uploads.
const (
	bodiesFloor, bodiesCeiling = 0.1, 0.2
	pointsFloor, pointsCeiling = 0.1, 0.3
	// Points that wait for a newer view have their own part, so that fast clocks cannot crowd out other meters.
	unsureFloor, unsureCeiling = 0, 0.15
	// A large write takes memory while it is unpacked and parsed. One may be for each largeWorkerMemory.
	largeWorkerMemory = 512 << 20
)

// A stock counts memory that changes too often to tell its Budget each time. It is settled once in a beat.
type stock struct {
	budget     *admit.Budget
	used, most atomic.Int64
}

func (t *stock) start(budget *admit.Budget) {
	t.budget = budget
	t.settle()
}

func (t *stock) settle() { t.most.Store(t.budget.Set(t.used.Load())) }

// fits reports whether more may be taken for a class. Live points always find half of it free of others.
func (t *stock) fits(c class) bool {
	if c == live {
		return t.used.Load() <= t.most.Load()
	}
	return t.used.Load() <= t.most.Load()/2
}
