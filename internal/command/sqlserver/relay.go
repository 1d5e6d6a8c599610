package sqlserver

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// reviewPause is how long a session may outlast its token. Routers refuse its reads sooner.
	reviewPause = time.Second
	// overtime lets PostgreSQL's own statement_timeout act first, which keeps the session.
	overtime = time.Second
	// farewellTimeout is how long a client has to read why its session ends.
	farewellTimeout = time.Second
)

// kindReady is that of ReadyForQuery.
const kindReady = 'Z'

// endings has, for each kind of message that is answered, the kinds that end its answer unless it fails. Those of a Query, a Sync and
// a FunctionCall end in a ReadyForQuery in any case. The others are Parse, Bind, Describe, Execute and Close.
var endings = map[byte]string{'Q': "Z", 'S': "Z", 'F': "Z", 'P': "1", 'B': "2", 'D': "Tn", 'E': "CIs", 'C': "3"}

var errMalformed = errors.New("a message's length is wrong")

// relay passes messages both ways, until either side leaves or the front ends the session. PostgreSQL notices a closed connection only
// when it next writes, and a scan may not write for long. So its process is told to end, which ends its reads of the cluster too.
func (s *server) relay(ctx context.Context, g *guest, backend *pgconn.HijackedConn) {
	// The handle names this very process, even once its number is given to another.
	process, err := os.FindProcess(int(backend.PID))
	if err != nil {
		return
	}
	defer func() { _ = process.Release() }()
	session, end := context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { end(farewell{codeShuttingDown, "the server is stopping"}) })()
	clock := newStatementClock(s.Timeout+overtime, func() {
		end(farewell{codeTimeout, fmt.Sprintf("a request may take at most %v, whatever statement_timeout says", s.Timeout)})
	})
	defer clock.timer.Stop()

	var tasks sync.WaitGroup
	tasks.Go(func() {
		_, err := passMessages(backend.Conn, g.in, clock.asked)
		end(err)
	})
	// Each has a task of its own, since the schema may have to wait for a group.
	tasks.Go(func() { end(review(session, func() error { return g.checkToken(session) })) })
	tasks.Go(func() {
		end(review(session, func() error {
			s.tables.review(session, g)
			return nil
		}))
	})
	tasks.Go(func() {
		<-session.Done()
		_, _ = backend.Conn.Close(), process.Signal(syscall.SIGTERM) // Either fails only if it comes second.
		_, _ = g.conn.SetReadDeadline(time.Now()), g.conn.SetWriteDeadline(time.Now().Add(farewellTimeout))
	})
	between, err := passMessages(g.conn, bufio.NewReaderSize(backend.Conn, bufferBytes), clock.answered)
	end(err)
	if told, some := errors.AsType[farewell](context.Cause(session)); some {
		if s.Log.Info("ended a session", "token", g.name, "cause", told.message); between {
			_, _ = g.conn.Write(told.spell()) // The connection ends either way.
		}
	}
	tasks.Wait()
}

// review makes a check again and again, until it fails or the session has ended.
func review(session context.Context, check func() error) (err error) {
	for err == nil {
		select {
		case <-session.Done():
			return nil
		case <-time.After(reviewPause):
		}
		err = check()
	}
	return err
}

// checkToken fails once the guest's token has ended.
func (g *guest) checkToken(session context.Context) error {
	if g.token == "" {
		return nil
	}
	if _, err := g.cluster.Access(session); isRefusal(err) {
		return farewell{codeBadPassword, "the token has expired or been revoked"}
	}
	return nil
}

// passMessages copies messages until either side fails, and gives the kind of each to note before that is passed on. It reports
// whether all that it has written are whole messages.
func passMessages(to io.Writer, from *bufio.Reader, note func(kind byte)) (between bool, _ error) {
	const headBytes = 1 + 4
	for left := 0; ; { // of the message in hand
		least := 1
		if left == 0 {
			least = headBytes
		}
		if _, err := from.Peek(least); err != nil {
			return left == 0, err
		}
		held, _ := from.Peek(from.Buffered())
		size := left
		for size+headBytes <= len(held) {
			length := int32(binary.BigEndian.Uint32(held[size+1:]))
			if length < headBytes-1 {
				return left == 0, errMalformed
			}
			note(held[size])
			size += 1 + int(length)
		}
		passed := min(size, len(held))
		if _, err := to.Write(held[:passed]); err != nil {
			return false, err
		}
		_, _ = from.Discard(passed) // They are in the buffer.
		left = size - passed
	}
}

// A statementClock rings if PostgreSQL owes the client an answer for too long. A reader can set statement_timeout, but not this.
type statementClock struct {
	limit time.Duration
	timer *time.Timer

	mu sync.Mutex
	// owed has the endings of the answers that are still to come, in order.
	owed []string
}

func newStatementClock(limit time.Duration, ring func()) *statementClock {
	c := &statementClock{limit: limit, timer: time.AfterFunc(limit, ring)}
	c.timer.Stop()
	return c
}

func (c *statementClock) asked(kind byte) {
	if endings[kind] == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.owed) == 0 {
		c.timer.Reset(c.limit)
	}
	c.owed = append(c.owed, endings[kind])
}

func (c *statementClock) answered(kind byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case kind == kindReady: // An error leaves the messages before it unanswered.
		c.owed = c.owed[slices.Index(c.owed, string(kindReady))+1:]
		c.timer.Reset(c.limit)
	case len(c.owed) > 0 && strings.IndexByte(c.owed[0], kind) >= 0:
		c.owed = c.owed[1:]
	default:
		return
	}
	if len(c.owed) == 0 {
		c.timer.Stop()
	}
}
