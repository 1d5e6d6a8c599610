package client

import (
	"cmp"
	"context"
	"math"
	"time"
)

// A Writer's batches take turns, so that points arrive in order. One that keeps failing for only some partitions
// steps aside, since the other partitions would otherwise wait for those.
const (
	// asideAfter is long enough for a change of leader or of scheme.
	asideAfter       = 2 * time.Second
	maxAsideRequests = 16
	// While any batch is aside, a new one keeps its turn for only passAfter, since a router waits seconds for an
	// unavailable partition before it answers.
	passAfter = 100 * time.Millisecond

	// OnBacklog hears of trouble that has lasted tellAfter, and then every tellEvery.
	tellAfter = 5 * time.Second
	tellEvery = 10 * time.Second
)

// A batch is the lines of one request. The Writer's lock guards it until it is launched, and all but its lines afterwards,
// except while it is the one that is gathering.
type batch struct {
	body       []byte
	references []int
	flush      *time.Timer
	due        bool
	// bytes and points are what it counts for in the Writer's totals.
	bytes, points int
	inTurn        bool
	trouble       trouble
}

type trouble int

const (
	untroubled trouble = iota
	failing
	failingAside
)

// launch sends the batches whose turn has come. The lock is held.
func (w *Writer) launch() {
	for len(w.queue) > 0 && w.inTurn < w.config.Parallel && (w.queue[0].due || w.closed || w.ctx.Err() != nil) {
		b := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		b.flush.Stop()
		if len(b.references) == 0 {
			continue
		}
		w.lastSize.bytes, w.lastSize.lines = len(b.body), len(b.references)
		w.live, w.inTurn, b.inTurn = w.live+1, w.inTurn+1, true
		if w.aside > 0 {
			time.AfterFunc(passAfter, func() { w.update(func() { w.endTurn(b) }) })
		}
		go w.deliver(b)
	}
}

func (w *Writer) endTurn(b *batch) {
	if b.inTurn {
		w.inTurn, b.inTurn = w.inTurn-1, false
	}
}

func (w *Writer) setTrouble(b *batch, to trouble) {
	count := func(t trouble, n int) {
		if t >= failing {
			w.failing += n
		}
		if t == failingAside {
			w.aside += n
		}
	}
	count(b.trouble, -1)
	count(to, 1)
	b.trouble = to
}

// deliver sends a batch until each line has an outcome or the Writer stops, and reports it.
func (w *Writer) deliver(b *batch) {
	d, pause := w.client.newDelivery(b.body, w.config.Precision), newBackoff(cmp.Or(w.client.config.RetryFor, math.MaxInt64))
	b.body, d.progress = nil, w.noteProgress
	var err error
	for again := true; again; {
		isAside := b.trouble == failingAside
		if isAside && !w.awaitAsideTurn(b, d) {
			return
		}
		err = d.attempt(w.ctx)
		again = err != nil && retryable(err) && w.ctx.Err() == nil
		if again {
			w.hold(b, d, err)
			again = pause.wait(w.ctx)
		}
		if isAside {
			<-w.asideTurns
		}
	}
	if err != nil {
		w.stop(err)
	}
	w.reportOf(b, d.outcome())
	w.finish(b, err)
}

func (w *Writer) reportOf(b *batch, result Result) {
	for i := range result.Refused {
		result.Refused[i].renumber(func(line int) int { return b.references[line-1] })
	}
	w.report(result)
}

// awaitAsideTurn reports what a batch has settled, and keeps only its pending lines. Those join another batch that
// waits, if there is room, and then it returns false. Otherwise a few held points in each of thousands of batches
// would cost a task and a request each.
func (w *Writer) awaitAsideTurn(b *batch, d *delivery) bool {
	d.countRetries()
	w.reportOf(b, d.result)
	references := make([]int, len(d.pending.numbers))
	for i, line := range d.pending.numbers {
		references[i] = b.references[line-1]
	}
	joined := false
	w.update(func() {
		body, to := d.pending.body, w.gathering
		joined = to != nil && len(to.references)+len(references) <= w.config.BatchLines && len(to.body)+len(body) <= maxBatchBytes
		b.references = nil
		w.account(b, 0, 0)
		if joined {
			w.setTrouble(b, untroubled)
			w.live--
		} else {
			to, w.gathering = b, b
		}
		to.body, to.references = append(to.body, body...), append(to.references, references...)
		w.account(to, len(to.body)+referenceBytes*len(to.references), len(to.references))
	})
	if joined {
		return false
	}
	d.pending, d.result = pendingLines{}, Result{}
	w.asideTurns <- struct{}{}
	w.update(func() {
		if w.gathering == b {
			w.gathering = nil
		}
		d.pending.body, b.body = b.body, nil
	})
	return true
}

// noteProgress gives a closed Writer more time.
func (w *Writer) noteProgress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.giveUp != nil {
		w.giveUp.Reset(DefaultRetryFor)
	}
}

// hold notes that a batch is to be sent again.
func (w *Writer) hold(b *batch, d *delivery, cause error) {
	w.update(func() {
		if w.failing == 0 {
			w.backlog.Since = d.start
		}
		w.backlog.Cause = cause
		w.account(b, len(d.pending.body)+referenceBytes*len(b.references), len(d.pending.numbers))
		if d.partial && (w.aside > 0 || time.Since(d.start) > asideAfter) {
			w.endTurn(b)
		}
		if b.inTurn {
			w.setTrouble(b, failing)
		} else {
			w.setTrouble(b, failingAside)
		}
	})
	w.tell()
}

func (w *Writer) finish(b *batch, err error) {
	w.update(func() {
		if err != nil {
			w.err = context.Cause(w.ctx)
		} else if w.giveUp != nil {
			w.giveUp.Reset(DefaultRetryFor)
		}
		w.account(b, 0, 0)
		w.endTurn(b)
		w.setTrouble(b, untroubled)
	})
	if err == nil {
		w.tell()
	}
	w.update(func() { w.live-- })
}

// tell calls OnBacklog if there is news.
func (w *Writer) tell() {
	if w.config.OnBacklog == nil {
		return
	}
	w.mu.Lock()
	backlog, over := w.backlog, w.failing == 0
	backlog.Full = w.bytes >= w.config.BufferBytes
	w.mu.Unlock()
	w.reports.Lock()
	defer w.reports.Unlock()
	switch {
	case over && !w.toldAt.IsZero():
		w.toldAt = time.Time{}
		w.config.OnBacklog(Backlog{Since: backlog.Since})
	case !over && time.Since(backlog.Since) >= tellAfter && time.Since(w.toldAt) >= tellEvery:
		w.toldAt = time.Now()
		w.config.OnBacklog(backlog)
	}
}
