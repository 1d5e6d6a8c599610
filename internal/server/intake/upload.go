package intake

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

const (
	// SmallBytes is the size of a small buffer, which any upload may ask for.
	SmallBytes = 64 << 10
	// An upload's buffer may be trustFactor times what it has sent. The upload has stalled if, within
	// stallAfter, it has not filled one part in trustFactor of its buffer, or of a usualBody if that is
	// smaller. It then loses its memory to an upload that needs it.
	trustFactor = 16
	stallAfter  = 500 * time.Millisecond
	// A collector on a slow link may look stalled. So a large upload displaces a usual one that still
	// gets bytes only after deadAfter. An upload that will end in time makes progress more often than
	// that.
	deadAfter = 4 * time.Second
	// An upload of usual size that waits for memory does not count as stalled, for up to maxMemoryWait.
	// That limit breaks a deadlock in which all that hold memory wait for more. A large upload that
	// waits does not count as stalled while another large one makes progress.
	maxMemoryWait = 4 * time.Second
)

// The sizes of upload.
const (
	usual = iota
	large
)

// Memory grants room to uploads.
type Memory struct {
	budget *admit.Budget
	// Small buffers are granted up to mostSmall in all, those of over usualBody up to mostLarge, and the rest up to mostUsual. So
	// larger uploads always leave room for smaller ones.
	mostSmall, mostUsual, mostLarge int

	mu                    sync.Mutex
	granted, grantedLarge int
	lacking               int // how much of the budget other parts of the process had taken when it was last asked
	// grants has one list for usual uploads and one for large ones. Each starts with the upload that
	// has gone longest without progress.
	grants       [2]list.List
	largeMovedAt atomic.Int64 // when a large upload last made progress
}

// NewMemory returns a Memory that keeps to a budget, but always has room for one body of the largest size.
func NewMemory(budget *admit.Budget) *Memory {
	size := int(budget.Ceiling())
	m := &Memory{budget: budget, mostLarge: max(size/2, MaxBody)}
	m.mostUsual = m.mostLarge + max(size/6, MaxBody/2)
	m.mostSmall = m.mostUsual + size/3
	return m
}

type grant struct {
	bytes   int
	movedAt time.Duration
	fedAt   atomic.Int64 // when its upload last got any byte
	revoke  func()
	place   *list.Element // nil while it has no bytes
}

// resize reports whether there is room for the grant's new size. To make room it revokes grants that have stalled.
func (m *Memory) resize(g *grant, bytes, limit int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case bytes > usualBody && m.grantedLarge == 0:
		limit = m.mostSmall + bytes // Those that wait behind it may hold all the rest.
	case m.granted > g.bytes:
		limit -= m.lacking
	}
	for m.granted-g.bytes+bytes > limit && bytes > g.bytes {
		stalled := m.stalled(large, g, false)
		// A large upload leaves alone the room that is kept for the others.
		if stalled == nil && (bytes <= usualBody || m.granted-m.grantedLarge > m.mostUsual-m.mostLarge) {
			stalled = m.stalled(usual, g, bytes > usualBody)
		}
		if stalled == nil {
			m.settleLocked()
			return false
		}
		m.setLocked(stalled, 0)
		go stalled.revoke()
	}
	m.setLocked(g, bytes)
	m.settleLocked()
	return true
}

func (m *Memory) settleLocked() { m.lacking = int(m.budget.Ceiling() - m.budget.Set(int64(m.granted))) }

// stalled returns the stalled grant of a line, other than g, that has gone longest without
// progress, or nil. With spareSlow, it skips those that still get bytes, until deadAfter.
func (m *Memory) stalled(line int, g *grant, spareSlow bool) *grant {
	now := elapsed()
	for place := m.grants[line].Front(); place != nil; place = place.Next() {
		other := place.Value.(*grant)
		switch {
		case now-other.movedAt < stallAfter:
			return nil
		case other == g:
		case !spareSlow || now-other.movedAt >= deadAfter || now-time.Duration(other.fedAt.Load()) >= stallAfter:
			return other
		}
	}
	return nil
}

func (m *Memory) lineOf(g *grant) *list.List {
	if g.bytes > usualBody {
		return &m.grants[large]
	}
	return &m.grants[usual]
}

func (m *Memory) setLocked(g *grant, bytes int) {
	if g.place != nil {
		m.lineOf(g).Remove(g.place)
	}
	if m.granted += bytes - g.bytes; g.bytes > usualBody {
		m.grantedLarge -= g.bytes
	}
	if bytes > usualBody {
		m.grantedLarge += bytes
	}
	g.bytes, g.movedAt, g.place = bytes, elapsed(), nil
	g.fedAt.Store(int64(g.movedAt))
	if bytes > 0 {
		g.place = m.lineOf(g).PushBack(g)
	}
}

func (m *Memory) moved(g *grant) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.place != nil {
		g.movedAt = elapsed()
		m.lineOf(g).MoveToBack(g.place)
	}
}

// Reserve counts memory that a slow peer keeps in use, until release is called. If others need it, revoke is called.
// It returns nil if there is no room now.
func (m *Memory) Reserve(bytes int, revoke func()) (release func()) {
	g := &grant{revoke: revoke}
	if !m.resize(g, min(bytes, m.mostUsual), m.mostUsual) {
		return nil
	}
	return func() { m.resize(g, 0, 0) }
}

// Granted returns the bytes that are counted now.
func (m *Memory) Granted() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.granted
}

// An Upload is a body that is arriving. It is read whole before any of it is parsed, because a request that turns out
// too large or broken must store nothing.
type Upload struct {
	Body
	memory  *Memory
	limit   int
	revoke  func()
	grant   *grant // nil until it has to wait for more bytes, or needs more than a small buffer
	granted bool
	excused time.Duration
	waiting time.Duration // since when it has been denied memory, or 0
	mark    int           // the length at its last progress
}

// Begin starts an upload of at most limit bytes. If it stalls and loses its memory, revoke is called on a goroutine of
// its own, and should see to it that End is called.
func (m *Memory) Begin(limit int, revoke func()) Upload {
	return Upload{memory: m, limit: limit, revoke: revoke}
}

// Start takes the first bytes, which are no more than SmallBytes or the limit.
func (u *Upload) Start(first []byte) {
	if size := min(u.limit, trustFactor*len(first)); size <= SmallBytes {
		u.grow(size)
	} else if !u.reserve(size) {
		u.grow(len(first))
	}
	u.Bytes = append(u.Bytes, first...)
}

// Space returns where the next bytes go, short of the limit. It is empty if the caller has to wait for memory.
func (u *Upload) Space() []byte {
	size := cap(u.Bytes)
	if n := len(u.Bytes); n == size {
		size = min(u.limit, max(trustFactor*n, SmallBytes))
	}
	if size > usualBody {
		size = u.limit // Large uploads that each held a part could all wait for the rest.
	}
	if (!u.granted || size > cap(u.Bytes)) && !u.reserve(size) {
		return nil
	}
	return u.Bytes[len(u.Bytes):min(cap(u.Bytes), u.limit)]
}

func (u *Upload) reserve(size int) bool {
	if u.grant == nil {
		u.grant, u.excused = &grant{revoke: u.revoke}, elapsed()
	}
	m := u.memory
	limit := m.mostUsual
	if size <= SmallBytes {
		limit = m.mostSmall
	} else if size > usualBody {
		limit = m.mostLarge
	}
	if !u.memory.resize(u.grant, bufferSize(size), limit) {
		now := elapsed()
		u.waiting = cmp.Or(u.waiting, now)
		if size <= usualBody && now-u.waiting < maxMemoryWait || size > usualBody && now-time.Duration(u.memory.largeMovedAt.Load()) < stallAfter {
			u.Excuse(now)
		}
		return false
	}
	u.waiting = 0
	if size > cap(u.Bytes) {
		u.grow(size)
	}
	u.granted = true
	return true
}

// Filled takes the first n bytes of Space.
func (u *Upload) Filled(n int) {
	u.Bytes = u.Bytes[:len(u.Bytes)+n]
	if u.grant == nil || n == 0 {
		return
	}
	u.grant.fedAt.Store(int64(elapsed()))
	if len(u.Bytes)-u.mark >= min(cap(u.Bytes), usualBody)/trustFactor {
		if u.mark = len(u.Bytes); cap(u.Bytes) > usualBody {
			u.memory.largeMovedAt.Store(int64(elapsed()))
		}
		u.memory.moved(u.grant)
	}
}

// Excuse records that the reader, and not the sender, is holding the upload up,
// so that it does not count as stalled.
func (u *Upload) Excuse(now time.Duration) {
	if u.grant != nil && now-u.excused > stallAfter/4 {
		u.excused = now
		u.memory.moved(u.grant)
	}
}

// End gives up the grant, and returns the body for the caller to queue or release.
func (u *Upload) End() Body {
	if u.grant != nil {
		u.memory.resize(u.grant, 0, 0)
	}
	body := u.Body
	*u = Upload{}
	return body
}
