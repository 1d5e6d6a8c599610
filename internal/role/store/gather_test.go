package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// gatherRig is a gatherer whose log takes commitTime, and gives each byte of an entry back as its outcome.
type gatherRig struct {
	*sim.World
	gatherer
	view    cluster.View
	entries []string
	refusal error
}

const commitTime = 3 * time.Millisecond

func simulateGathering(t *testing.T, routers int, body func(r *gatherRig)) {
	t.Helper()
	if err := sim.Run(1, func(w *sim.World) {
		r := &gatherRig{World: w, view: cluster.View{Nodes: make([]cluster.Node, routers)}}
		for i := range r.view.Nodes {
			r.view.Nodes[i].Roles = []cluster.Role{cluster.Router}
		}
		r.rt, r.propose = w, func(entry []byte, done func([]byte, error)) error {
			if r.refusal == nil {
				r.entries = append(r.entries, string(entry[1:]))
				w.Go(func() {
					w.Sleep(commitTime)
					done(entry[1:], nil)
				})
			}
			return r.refusal
		}
		body(r)
	}); err != nil {
		t.Fatal(err)
	}
}

// write sends a call with one point for each letter, and returns its answer.
func (r *gatherRig) write(letters string) (answer string) {
	done := r.NewSignal()
	r.offer(call{append([]byte{entryPoints}, letters...), len(letters), func(outcomes []byte, err error) {
		answer = fmt.Sprintf("%s %v", outcomes, err)
		done.Notify()
	}}, &r.view)
	done.Wait(sched.Forever)
	return answer
}

func (r *gatherRig) writeTogether(calls ...string) []string {
	answers := make([]string, len(calls))
	_ = sched.Parallel(r.World, len(calls), len(calls), func(i int) error {
		answers[i] = r.write(calls[i])
		return nil
	})
	return answers
}

func TestOverlappingCallsShareAnEntryAndKeepTheirOutcomes(t *testing.T) {
	for routers, entries := range map[int]int{1: 4, 20: 2} {
		simulateGathering(t, routers, func(r *gatherRig) {
			got := r.writeTogether("a", "bc", "def", "g")
			if want := []string{"a <nil>", "bc <nil>", "def <nil>", "g <nil>"}; !slices.Equal(got, want) || len(r.entries) != entries {
				t.Errorf("%d routers: answers %q from the entries %q", routers, got, r.entries)
			}
		})
	}
}

func TestAWriterThatWaitsForEachAnswerIsNotDelayed(t *testing.T) {
	simulateGathering(t, 20, func(r *gatherRig) {
		r.writeTogether("a", "b")
		r.Sleep(gatherFor)
		start := r.Elapsed()
		for range 10 {
			r.write("c")
		}
		if took := r.Elapsed() - start; took >= 11*commitTime {
			t.Errorf("10 writes took %v", took)
		}
	})
}

func TestARefusedEntryAnswersAllItsCalls(t *testing.T) {
	simulateGathering(t, 20, func(r *gatherRig) {
		r.writeTogether("a", "b")
		r.refusal = errors.New("deposed")
		if got := r.writeTogether("c", "d"); !slices.Equal(got, []string{" deposed", " deposed"}) || r.open.Load() != 0 {
			t.Errorf("answers %q, with %d calls open", got, r.open.Load())
		}
	})
}
