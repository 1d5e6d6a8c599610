package query

import (
	"sync/atomic"
	"time"
)

// A Wait is something that a page waits for on its store.
type Wait int

const (
	ForTurn      Wait = iota // among the lists or the large pages
	ForLog                   // to be applied
	ForProcessor             // between its slices
	ForStorage               // a disk or the cold store, and the memory and processor time of those reads
	ForMajority              // to confirm that its replica still leads
	kindsOfWait
)

var (
	waitNames = [kindsOfWait]string{"turn", "log", "processor", "storage", "majority"}
	sizeNames = [...]string{"small", "list", "large"}
)

// waitTotals adds up the waits of a Server's pages, by their size.
type waitTotals [len(sizeNames)][kindsOfWait]atomic.Int64

// Waited is how long the pages of one size have waited for one thing, in all.
type Waited struct {
	Size, For string
	Total     time.Duration
}

// Waits says where the Server's pages have spent their time.
func (s *Server) Waits() (all []Waited) {
	for size := range s.waits {
		for wait := range s.waits[size] {
			all = append(all, Waited{sizeNames[size], waitNames[wait], time.Duration(s.waits[size][wait].Load())})
		}
	}
	return all
}

// Await runs one of the call's waits, and counts its time.
func (c *Call) Await(what Wait, wait func() error) error {
	began := c.rt.Elapsed()
	err := wait()
	c.noteWait(what, c.rt.Elapsed()-began)
	return err
}

func (c *Call) noteWait(what Wait, took time.Duration) {
	size := flag(c.envelope.list, 1) + flag(c.envelope.large, 2)
	c.waits[min(size, 2)][what].Add(int64(took))
}
