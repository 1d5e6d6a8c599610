package router

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A backlog is senders that each have several batches open, and repeat each by itself on any connection.
type backlog struct {
	senders           int
	behind            time.Duration
	stored, overtaken int
}

func (b *backlog) send(r *rig, length time.Duration) {
	const depth, points, interval = 4, 300, time.Second
	first, end := r.Now()-int64(b.behind), r.Elapsed()+length
	_ = sched.Parallel(r.World, b.senders, b.senders, func(sender int) error {
		next, newest := 0, -1
		return sched.Parallel(r.World, depth, depth, func(int) error {
			for r.Sleep(r.Between(0, interval)); r.Elapsed() < end; {
				batch := next
				next++
				stamp := first + int64(interval)*int64(batch*b.senders+sender)/int64(b.senders)
				body := r.lines(points, "amx", time.Duration(r.Now()-stamp))
				for result, _ := r.write(body); len(result.Refused) > 0; result, _ = r.write(body) {
					if r.Sleep(r.Between(interval/4, 3*interval/4)); r.Elapsed() >= end {
						return nil
					}
				}
				if b.stored++; batch < newest {
					b.overtaken++
				}
				newest = max(newest, batch)
			}
			return nil
		})
	})
}

func TestTheBatchesOfSendersThatAreBehindPassInOrder(t *testing.T) {
	for _, behind := range []time.Duration{20 * time.Second, 3 * time.Minute} {
		simulate(t, 1, func(r *rig) {
			r.limit(6000)
			b := backlog{senders: 60, behind: behind}
			if b.send(r, 20*time.Second); b.stored < 1000 || b.overtaken > b.stored/5 {
				t.Errorf("got %+v", b)
			}
			t.Logf("%+v", b)
		})
	}
}

func TestNoSenderWaitsForABacklogThatIsFarOlder(t *testing.T) {
	for _, senders := range []int{3, 30} {
		simulate(t, 1, func(r *rig) {
			r.limit(6000)
			near, far := backlog{senders: senders, behind: 90 * time.Second}, backlog{senders: 60 - senders, behind: 8 * time.Minute}
			r.Go(func() { far.send(r, 15*time.Second) })
			near.send(r, 15*time.Second)
			if r.Sleep(AnswerWithin); near.stored*far.senders < far.stored*near.senders*3/4 {
				t.Errorf("got %+v beside %+v", near, far)
			}
			t.Logf("%+v %+v", near, far)
		})
	}
}
