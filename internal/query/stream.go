package query

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/rpc"
	"github.com/veltra-grid/wattshed/internal/sched"
	"github.com/veltra-grid/wattshed/internal/timeline"
)

const (
	// pageTimeout leaves room for an election and a slow cold store.
	pageTimeout = 8 * time.Second
	// pollInterval is how soon a waiting query notices that its client has left.
	pollInterval = 50 * time.Millisecond
)

// stream is one group's part of an answer. It fetches a page ahead of the one being read.
type stream struct {
	lookahead
	answer  *Answer
	group   timeline.GroupID
	req     request
	page    page
	ahead   *fetch // nil after the last page
	decoded Rows
}

// fetch is one call for a page. Its results may be read once done has been notified.
type fetch struct {
	done  sched.Signal
	reply []byte
	err   error
}

// prepare returns the task that fetches the stream's next page.
func (s *stream) prepare() func() {
	reader, group, message := s.answer.reader, s.group, s.req.encode()
	f, timeout := &fetch{done: reader.rt.NewSignal()}, min(pageTimeout, s.answer.deadline.Left())
	s.ahead = f
	return func() {
		f.reply, f.err = reader.agent.CallGroup(group, rpc.KindQuery, timeout, message)
		f.done.Notify()
	}
}

// receive waits for the page that is being fetched, and starts on the one after it.
func (s *stream) receive() (err error) {
	for arrived := false; !arrived; {
		arrived = s.ahead.done.Wait(pollInterval)
		if err := s.answer.interrupted(); err != nil {
			return err
		}
	}
	if err = s.ahead.err; err == nil {
		s.page, err = decodePage(s.ahead.reply)
	}
	if rpc.CodeOf(err) == rpc.Invalid {
		return err
	} else if err != nil {
		return rpc.Errorf(rpc.Unavailable, "replica group %d cannot be read: %v", s.group, err)
	}
	s.answer.cost.add(&s.page)
	if s.ahead, s.req.resume = nil, s.page.next; s.req.resume.meter != "" {
		s.answer.reader.rt.Go(s.prepare())
	}
	return nil
}

// nextRows is the stream's cursor.
func (s *stream) nextRows() (*Rows, error) {
	for len(s.page.body) == 0 {
		if s.ahead == nil {
			return nil, nil
		}
		if err := s.receive(); err != nil {
			return nil, err
		}
		if s.page.flags&flagShifted != 0 {
			return nil, rpc.Errorf(rpc.Unavailable, "the start of the range went cold or expired while it was being read; ask again")
		}
	}
	a, rows := s.answer, &s.decoded
	rest, err := a.codec.decodeRows(rows, s.page.body, len(a.Fields))
	if err != nil || !slices.IsSorted(rows.Times) || !rows.Raw() && !a.steps.covers(rows.Times[0], rows.Times[len(rows.Times)-1]) {
		return nil, errMalformed
	}
	s.page.body = rest
	return rows, nil
}

// inTurn yields the streams' rows a page from each at a time, so that all the groups keep working.
func inTurn(streams []*stream) cursor {
	return func() (*Rows, error) {
		for len(streams) > 0 {
			s := streams[0]
			rows, err := s.nextRows()
			if rows == nil && err == nil {
				streams = streams[1:]
				continue
			}
			if len(s.page.body) == 0 {
				streams = append(streams[1:], s)
			}
			return rows, err
		}
		return nil, nil
	}
}
