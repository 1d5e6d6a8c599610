package coldstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// partsWatch knows which parts answer. Stores probe only the cold store itself, so it must tell them when reads of a part would fail.
type partsWatch struct {
	causes []atomic.Pointer[string] // for each part, nil while it answers
	stop   func()
}

// watchParts greets each part again and again, until the watch is stopped.
func (s *Server) watchParts() {
	ctx, cancel := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	s.watch = partsWatch{causes: make([]atomic.Pointer[string], len(s.parts)), stop: func() { cancel(); watchers.Wait() }}
	for i, part := range s.parts {
		watchers.Go(func() {
			for {
				var cause *string
				if id, err := s.greet(ctx, part.Address); err != nil {
					cause = new(fmt.Sprintf("%s: %v", part.Address, err))
				} else if id != part.ID {
					cause = new(part.Absence().Error())
				}
				s.watch.causes[i].Store(cause)
				select {
				case <-ctx.Done():
					return
				case <-time.After(greetAgain):
				}
			}
		})
	}
}

// outage returns why the first part that fails does so, or "".
func (w *partsWatch) outage() string {
	for i := range w.causes {
		if cause := w.causes[i].Load(); cause != nil {
			return *cause
		}
	}
	return ""
}
