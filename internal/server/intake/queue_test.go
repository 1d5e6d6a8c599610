package intake

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// slowRouter takes a microsecond for each byte, and only while it has room.
type slowRouter struct {
	full atomic.Bool
}

func (r *slowRouter) Submit(s router.Submission) {
	time.Sleep(time.Duration(len(s.Body)) * time.Microsecond)
	s.Done(router.Result{Accepted: 1})
}

func (r *slowRouter) MeterTag() string                                  { return "meter" }
func (r *slowRouter) CountInvalid(int)                                  {}
func (r *slowRouter) Room() bool                                        { return !r.full.Load() }
func (r *slowRouter) Prospect() (point.Outcome, string)                 { return point.Stored, "" }
func (r *slowRouter) NextSending() (until, step time.Duration)          { return 0, 0 }
func (r *slowRouter) Claim([]byte, time.Duration) (router.Result, bool) { return router.Result{}, true }
func (r *slowRouter) Confirm(result router.Result) router.Result        { return result }

func (r *slowRouter) Shed(reason point.Outcome, _ string) router.Result {
	return router.Result{Refused: []router.Refusal{{Reason: reason}}}
}

// send makes one write, and returns whether it was stored and when its answer was due.
func send(q *Queue, sender *Sender, encoding Encoding, body []byte) (stored bool, took time.Duration) {
	start, done := time.Now(), make(chan Outcome, 1)
	q.Offer(&Write{Body: Body{Bytes: body}, Format: Format{Encoding: encoding}, Sender: sender, Done: func(o Outcome) { done <- o }})
	outcome := q.Conclude(<-done)
	return outcome.Stored(), time.Since(start)
}

func TestAModestSenderIsNeitherRefusedNorKeptWaitingByGreedyOnes(t *testing.T) {
	var bomb bytes.Buffer
	z := gzip.NewWriter(&bomb)
	_, _ = z.Write(bytes.Repeat([]byte{'\n'}, usualBody+1))
	z.Close()
	for name, c := range map[string]struct {
		senders  int
		encoding Encoding
		body     []byte
	}{
		"flood": {40, Identity, make([]byte, 50_000)},
		"large": {4, Identity, make([]byte, usualBody+1)},
		"bombs": {4, Gzip, bomb.Bytes()},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, end := NewQueue(new(slowRouter), 1), time.Now().Add(5*time.Second)
			var greedy sync.WaitGroup
			var served, refused atomic.Int64
			for range c.senders {
				greedy.Go(func() {
					for sender := new(Sender); time.Now().Before(end); {
						stored, took := send(q, sender, c.encoding, c.body)
						if stored {
							served.Add(1)
						} else if refused.Add(1); took > router.AnswerWithin {
							t.Errorf("%s: a refusal took %v", name, took)
						}
					}
				})
			}
			for sender := new(Sender); time.Now().Before(end); time.Sleep(time.Second) {
				if stored, took := send(q, sender, Identity, make([]byte, 1000)); !stored || took > 51*time.Millisecond {
					t.Errorf("%s: stored is %t after %v", name, stored, took)
				}
			}
			greedy.Wait()
			if capacity := 5_000_000 / int64(max(len(c.body), usualBody*len(c.encoding)/len(Gzip))); served.Load() < capacity*9/10 || refused.Load() == 0 {
				t.Errorf("%s: %d writes were served of a possible %d, and %d refused", name, served.Load(), capacity, refused.Load())
			}
		})
	}
}

func TestWritesWaitForCreditAndAreRefusedByAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(slowRouter)
		q := NewQueue(r, 1)
		r.full.Store(true)
		if stored, took := send(q, new(Sender), Identity, nil); stored || took < maxWait || took > maxWait+2*shedEvery {
			t.Errorf("with no credit, stored is %t after %v", stored, took)
		}
		time.AfterFunc(maxWait/2, func() { r.full.Store(false) })
		if stored, took := send(q, new(Sender), Identity, nil); !stored || took > maxWait/2+lookEvery {
			t.Errorf("with late credit, stored is %t after %v", stored, took)
		}
	})
}

func TestAFullQueueRefusesTheGreediestAndPacesThoseAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(slowRouter)
		q, body := NewQueue(r, 1), make([]byte, 1<<20)
		r.full.Store(true)
		var senders sync.WaitGroup
		took := make([]time.Duration, 2*maxQueued/len(body))
		for i := range took {
			senders.Go(func() { _, took[i] = send(q, new(Sender), Identity, body) })
		}
		synctest.Wait()
		if waiting := q.Waiting(); waiting*len(body) > maxQueued {
			t.Errorf("%d writes wait", waiting)
		}
		if stored, took := send(q, new(Sender), Identity, make([]byte, 1000)); !stored || took > lookEvery {
			t.Errorf("for a small write, stored is %t after %v", stored, took)
		}
		r.full.Store(false)
		senders.Wait()
		slices.Sort(took)
		if prompt, _ := slices.BinarySearch(took, time.Second/2); prompt == 0 || prompt > spareRate/len(body) || slices.Max(took) > router.AnswerWithin {
			t.Errorf("%d refusals were prompt, and the last took %v", prompt, slices.Max(took))
		}
	})
}

func TestAskersAreInvitedOldestFirstAndNoFasterThanBodiesArriveOrLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const body, room = 1 << 20, spareRate >> 20
		r := new(slowRouter)
		q := NewQueue(r, 1)
		r.full.Store(true)
		var askers sync.WaitGroup
		invited := make([]atomic.Bool, 10*room)
		for i := range invited {
			askers.Go(func() {
				outcome := q.Ask(t.Context(), body, time.Duration(len(invited)-i)*time.Second)
				invited[i].Store(outcome.Stored())
			})
		}
		expect := func(after time.Duration, want int) {
			t.Helper()
			time.Sleep(after)
			synctest.Wait()
			var got strings.Builder
			for i := range invited {
				fmt.Fprint(&got, map[bool]string{true: "y", false: "n"}[invited[i].Load()])
			}
			if first := strings.Index(got.String(), "n"); first < want || first > want+2 || strings.Contains(got.String(), "ny") {
				t.Errorf("invited %s, want the first %d", &got, want)
			}
		}
		expect(lookEvery, 0)
		r.full.Store(false)
		expect(lookEvery, room)
		for range 5 {
			q.pace.arrive(body)
		}
		expect(lookEvery, room+5)
		expect(time.Second, 2*room+5)
		askers.Wait()
		time.Sleep(lookEvery)
	})
}

func TestJunkThatUnpacksOnNewConnectionsCostsAModestSenderNoWrite(t *testing.T) {
	var junk bytes.Buffer
	z := gzip.NewWriter(&junk)
	_, _ = z.Write(bytes.Repeat([]byte("x\n"), 250_000))
	z.Close()
	synctest.Test(t, func(t *testing.T) {
		q, end := NewQueue(new(slowRouter), 1), time.Now().Add(5*time.Second)
		var flood sync.WaitGroup
		for range 12 {
			flood.Go(func() {
				for time.Now().Before(end) {
					send(q, new(Sender), Gzip, junk.Bytes())
				}
			})
		}
		for sender := new(Sender); time.Now().Before(end); time.Sleep(time.Second) {
			if stored, took := send(q, sender, Identity, make([]byte, 200_000)); !stored {
				t.Errorf("a modest write was refused after %v", took)
			}
		}
		flood.Wait()
	})
}

// sheddingRouter counts the requests that it is told to count as its own refusals.
type sheddingRouter struct {
	slowRouter
	shed int
}

func (r *sheddingRouter) Shed(reason point.Outcome, detail string) router.Result {
	r.shed++
	return r.slowRouter.Shed(reason, detail)
}

func TestABodyThatBreaksOffIsRetryableAndNoFaultOfTheRouter(t *testing.T) {
	r := new(sheddingRouter)
	if outcome := NewQueue(r, 1).Broken(); !outcome.Retryable() || r.shed > 0 {
		t.Errorf("the outcome is %+v, and %d requests count as shed", outcome, r.shed)
	}
}

func TestAskersThatNeverSendShutNoOneOutOfAnIdleRouter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(new(slowRouter), 1)
		var idlers sync.WaitGroup
		for range 100 {
			idlers.Go(func() { q.Ask(t.Context(), usualBody, time.Hour) })
		}
		synctest.Wait()
		if outcome := q.Ask(t.Context(), 1<<20, 0); !outcome.Stored() {
			t.Errorf("the sender gets %+v", outcome.Refused)
		}
		idlers.Wait()
		time.Sleep(lookEvery)
	})
}

func TestAWritesOwnDecompressionIsNoWait(t *testing.T) {
	for _, c := range []struct {
		age, worked time.Duration
		shed        int
	}{{2 * maxWait, 0, 1}, {2 * maxWait, 3 * maxWait / 2, 0}, {longestWait + 1, longestWait, 1}} {
		q, now := NewQueue(new(slowRouter), 1), elapsed()
		q.pushLocked(&Write{Sender: new(Sender), arrived: now, worked: c.worked})
		if shed := q.shedLocked(now + c.age); len(shed) != c.shed {
			t.Errorf("%+v: %d writes were shed", c, len(shed))
		}
	}
}
