package front

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/seam/rival"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

const (
	// retryRound is the longest pause while connections wait for memory.
	retryRound = 5 * time.Millisecond
	// readerShare is the part of a round that is worth waking another processor for.
	readerShare = 2 * time.Millisecond
	maxEvents   = 1024
	// Reading a request and parsing it takes at most workFactor times as long as reading it.
	workFactor = 4
	// A pause may end timerSlack late.
	timerSlack = time.Millisecond
	// The first round of a step has one part in spareShare of it to spare. Its writes have waited longest, and any that missed the
	// sending would wait a whole step more. A round that begins within one part in finestShare of the sending is not worth waking for.
	spareShare, finestShare = 4, 32
	// loadMemory is about how long the loop remembers the time that it has spent reading.
	loadMemory = 250 * time.Millisecond
	// firstRead bounds the read that finds a request's head. The rest of a body goes straight to its own buffer.
	firstRead = 32 << 10
	// roundBytes bounds what a reader takes of large bodies in a round, so that small ones never wait long for the next.
	// It is also how much a reader gathers for the queue.
	roundBytes = 1 << 20
	// On a full machine a round waits far longer for a core than it reads, and bodies would lie unread until their answers are due.
	// So for those that have waited for overdueAfter, the bound is overdueBytes.
	overdueAfter, overdueBytes = 250 * time.Millisecond, 16 * roundBytes
)

// roundLeads is how long before the router sends the rounds begin. Writes wait for that anyway, and the rounds get
// shorter so that the last ends in time. The early ones are left out if a later one has time for a whole step's work.
// While the router sends at once, each arrival starts a round.
var roundLeads = []time.Duration{40 * time.Millisecond, 20 * time.Millisecond, 9 * time.Millisecond, 4 * time.Millisecond, 1500 * time.Microsecond}

// The loop reads the connections that send plain writes, all that are ready in each round.
type loop struct {
	server *Server
	poller *poller
	// reading is the time spent reading in about the last loadMemory, as of readingAt.
	reading, readingAt time.Duration

	mu    sync.Mutex
	conns map[int32]*conn // by file descriptor
}

// A visit is a connection that a round has to read, with its epoll events.
type visit struct {
	conn   *conn
	events uint32
}

// A reader reads a share of a round.
type reader struct {
	scratch [firstRead]byte
	writes  []*intake.Write // whose bodies are whole
	bytes   int             // of those
	bulk    int             // bytes of large bodies in this round
	again   []visit         // connections that have more to read, or wait for memory
	// streaming is set if a large body is under way, whose sender a pause would hold up.
	streaming bool
	took      time.Duration
	// newsFrom is the earliest time at which what the round's events tell of may have come.
	newsFrom time.Duration
}

func (l *loop) add(c *conn) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[int32(c.socket.fd)] = c
	return l.poller.watch(c.socket.fd)
}

func (l *loop) remove(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, int32(c.socket.fd))
	l.poller.forget(c.socket.fd)
}

// run makes rounds until the poller is closed.
func (l *loop) run() {
	events, readers := make([]unix.EpollEvent, maxEvents), []*reader{new(reader)}
	var visits []visit
	var drainedAt time.Duration // when the last poll began that left no event
	for crew := 1; ; {
		newsFrom, polledAt := drainedAt, elapsed()
		var ready []unix.EpollEvent
		var err error
		if len(visits) > 0 {
			ready = l.poller.poll(events)
		} else {
			ready, err = l.poller.wait(events)
		}
		if err != nil {
			return
		}
		if len(ready) < len(events) {
			drainedAt = polledAt
		}
		visits = l.find(visits, ready)
		for len(readers) < crew {
			readers = append(readers, new(reader))
		}
		sharing := readers[:max(1, min(crew, len(visits)))]
		for _, r := range sharing {
			r.newsFrom = newsFrom
		}
		l.share(visits, sharing)
		clear(visits)
		visits = visits[:0]
		hurried, work := len(ready) == len(events), time.Duration(0)
		for _, r := range sharing {
			visits, hurried, work = append(visits, r.again...), hurried || r.streaming, work+r.took
		}
		l.countWork(work, hurried)
		crew = min(l.server.Cores, 1+int(work/readerShare))
		if !hurried && (rival.Knob("nopause") == 0 || len(visits) > 0) {
			l.pause(len(visits) > 0)
		}
	}
}

// find adds the connections that the events are for. An event may be for one that has left since.
func (l *loop) find(visits []visit, events []unix.EpollEvent) []visit {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range events {
		if c := l.conns[event.Fd]; c != nil {
			visits = append(visits, visit{c, event.Events})
		}
	}
	return visits
}

func (l *loop) share(visits []visit, readers []*reader) {
	var others sync.WaitGroup
	part := func(i int) []visit { return visits[i*len(visits)/len(readers) : (i+1)*len(visits)/len(readers)] }
	for i := 1; i < len(readers); i++ {
		r, visits := readers[i], part(i)
		others.Go(func() { r.read(visits, l.server.Queue) })
	}
	readers[0].read(part(0), l.server.Queue)
	others.Wait()
}

// countWork records a round. One that left something to read counts as if the loop had been busy throughout.
func (l *loop) countWork(work time.Duration, unfinished bool) {
	now := elapsed()
	l.reading += work - l.reading*min(now-l.readingAt, loadMemory)/loadMemory
	if l.readingAt = now; unfinished || l.reading > loadMemory {
		l.reading = loadMemory
	}
}

// pause waits until the next round is due.
func (l *loop) pause(waiting bool) {
	until, step := l.server.Queue.NextSending()
	pause := untilRound(until, step, workFactor*l.reading*step/loadMemory)
	if waiting && (step == 0 || pause > retryRound) {
		pause = retryRound
	}
	time.Sleep(pause)
}

// untilRound returns the time until the next round, given that until the router's next sending, the length of its step, and the
// work that the writes of a step take.
func untilRound(sending, step, work time.Duration) time.Duration {
	pause := step
	for _, lead := range slices.Backward(roundLeads) {
		if lead < step && lead != sending && lead > step/finestShare {
			pause = min(pause, (sending-lead+step)%step)
		}
		if lead-max(timerSlack, step/spareShare) > work {
			break
		}
	}
	return pause
}

func (r *reader) read(visits []visit, queue *intake.Queue) {
	start := elapsed()
	clear(r.again)
	r.again, r.streaming, r.bulk = r.again[:0], false, 0
	for i, v := range visits {
		v.conn.read(r, v.events, start)
		if len(r.writes) > 0 && (r.bytes >= roundBytes || i == len(visits)-1) {
			queue.Offer(r.writes...)
			clear(r.writes)
			r.writes, r.bytes = r.writes[:0], 0
		}
	}
	r.took = elapsed() - start
}
