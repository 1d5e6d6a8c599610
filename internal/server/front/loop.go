package front

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/server/intake"
)

const (
	// While the router keeps a beat, writes wait for it anyway, so a round begins only every roundEvery. One begins
	// beatLead before each beat. Without a beat, each arrival starts a round.
	roundEvery, beatLead = 5 * time.Millisecond, 2 * time.Millisecond
	// readerShare is the part of a round that is worth waking another processor for.
	readerShare = 2 * time.Millisecond
	maxEvents   = 1024
	// firstRead bounds the read that finds a request's head. The rest of a body goes straight to its own buffer.
	firstRead = 32 << 10
	// roundBytes bounds what is read of one connection in a round, and is how much is gathered for the queue.
	roundBytes = 1 << 20
)

// The loop reads the connections that send plain writes, all that are ready in each round.
type loop struct {
	server *Server
	poller *poller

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
	again   []visit         // connections that have more to read, or wait for memory
	// streaming is set if a large body is under way, whose sender a pause would hold up.
	streaming bool
	took      time.Duration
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
	for crew := 1; ; {
		var ready []unix.EpollEvent
		var err error
		if len(visits) > 0 {
			ready = l.poller.poll(events)
		} else if ready, err = l.poller.wait(events); err != nil {
			return
		}
		start := elapsed()
		visits = l.find(visits, ready)
		for len(readers) < crew {
			readers = append(readers, new(reader))
		}
		sharing := readers[:max(1, min(crew, len(visits)))]
		l.share(visits, sharing)
		clear(visits)
		visits = visits[:0]
		hurried, work := len(ready) == len(events), time.Duration(0)
		for _, r := range sharing {
			visits, hurried, work = append(visits, r.again...), hurried || r.streaming, work+r.took
		}
		crew = min(l.server.Cores, 1+int(work/readerShare))
		if !hurried {
			l.pause(start, len(visits) > 0)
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

// pause waits until the next round is due. While connections wait for memory, it pauses even without a beat.
func (l *loop) pause(start time.Duration, waiting bool) {
	untilBeat, kept := l.server.Queue.NextBeat()
	if !kept && !waiting {
		return
	}
	pause := start + roundEvery - elapsed()
	// A round that would leave little for the one before the beat is put off until then.
	if last := untilBeat - beatLead; kept && last > 0 && last < pause+roundEvery/2 {
		pause = last
	}
	time.Sleep(pause)
}

func (r *reader) read(visits []visit, queue *intake.Queue) {
	start := elapsed()
	clear(r.again)
	r.again, r.streaming = r.again[:0], false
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
