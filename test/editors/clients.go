package editors

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Cluster is the system under test, as any of its routers shows it. An error means that the call may be repeated.
type Cluster interface {
	Write(body []byte) (Reply, error)
	// Begin starts an edit. For an erasure, it succeeds only once every group hides the points.
	Begin(requestID string, kind Kind, erased Span) (Edit, error)
	Send(edit, piece int, body []byte) (Reply, error)
	// Commit succeeds only once the piece is done.
	Commit(edit, piece, staged int, last bool) (Reply, error)
	Label(meters []string, l Labelling) error
	// Read succeeds only if the answer is whole.
	Read(Question) (Answer, error)
	// Follow reads the change feed up to its newest final time.
	Follow(from int64) (Answer, []Notice, error)
}

// LimitedWriter is a Cluster that can also write by a token which is limited to a prefix.
type LimitedWriter interface {
	WriteLimited(prefix string, body []byte) (Reply, error)
}

// The errors after which the same call is of no use.
var (
	// ErrRefused is a request that the cluster will not take, or a position in the feed that has gone cold.
	ErrRefused = errors.New("refused for good")
	// ErrConflict is an edit that a later one has ended, or a piece that has to be sent again.
	ErrConflict = errors.New("conflict")
)

// Edit is the cluster's record of an edit. To is where an erasure ends, which the horizon may have brought forward.
type Edit struct {
	Number int
	To     int64
}

// Reply is the answer to some lines, or to their commit.
type Reply struct {
	Staged  int
	Refused []Refusal
}

// Refusal names lines by their numbers, or by Meter and the time [Time, End). With neither it covers all.
type Refusal struct {
	Reason, Detail string
	Retryable      bool
	Lines          []int
	Meter          string
	Time, End      int64
}

// Notice tells a consumer of the feed to read the meters [Start, End) afresh over the time [From, To). An End of "" is open.
type Notice struct {
	Start, End string
	From, To   int64
}

// Clock is the clients' time.
type Clock interface {
	Now() int64
	Sleep(time.Duration)
}

const (
	// The two digits that writes and imports send. Either may come first.
	plainDigit, otherDigit = 1, 2
	// depth is how many buckets from before the run the clients use, if the cluster retains so many.
	depth = 24
)

// Clients makes the load. Its methods may be called side by side, each with a source of random numbers that it has to itself.
type Clients struct {
	Settings
	cluster Cluster
	clock   Clock
	meters  []string
	began   int64

	mu      sync.Mutex // It is never held during a call or a wait.
	history History
}

// New prepares clients for meters that have no points yet.
func New(cluster Cluster, clock Clock, settings Settings, meters []string) *Clients {
	meters, now := slices.Sorted(slices.Values(meters)), clock.Now()
	return &Clients{
		Settings: settings, cluster: cluster, clock: clock, meters: meters, began: now,
		history: History{Settings: settings, Meters: meters},
	}
}

// History returns what has happened so far. Changes that are under way have unknown outcomes.
func (c *Clients) History() History {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.history
	h.Changes, h.Labellings = slices.Clone(h.Changes), slices.Clone(h.Labellings)
	return h
}

func (c *Clients) note(add func(*History)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	add(&c.history)
}

// attempt records a change as it begins, lets a function make it and fill in its outcome, and records that.
func (c *Clients) attempt(change Change, perform func(*Change)) {
	var index int
	change.Start, change.End = c.clock.Now(), never
	c.note(func(h *History) { index, h.Changes = len(h.Changes), append(h.Changes, change) })
	change.Lines = slices.Clone(change.Lines)
	perform(&change)
	change.End = c.clock.Now()
	c.note(func(h *History) { h.Changes[index] = change })
}

// judge gives each line the reason for which it was refused for good, or else an outcome. It reports whether none was put off.
func judge(lines []Line, refused []Refusal, otherwise string) (final bool) {
	final = true
	for i := range lines {
		l := &lines[i]
		l.Outcome = otherwise
		for _, r := range refused {
			// A commit names whole buckets, but does not speak of a line that was too old to be staged.
			ofItsBucket := l.Outcome != "too_old" && r.Meter == l.Meter && r.Time <= l.Time && l.Time < r.End
			if r.Meter == "" && r.Lines == nil || slices.Contains(r.Lines, i+1) || ofItsBucket {
				if l.Outcome = r.Reason; r.Retryable {
					l.Outcome, final = Unknown, false
				}
			}
		}
	}
	return final
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// some draws at least one of the meters, in order.
func some(random *rand.Rand, meters []string) []string {
	sure := pick(random, meters...)
	return slices.DeleteFunc(slices.Clone(meters), func(m string) bool { return m != sure && random.IntN(2) == 0 })
}

func (c *Clients) earliest() int64 { return c.bucketOf(c.began - depth*int64(c.ColdBucket)) }

// anyTime draws a past time. It is often one that is closing, going cold or expiring.
func (c *Clients) anyTime(random *rand.Rand) int64 {
	now := c.clock.Now()
	age := random.Int64N(min(now-c.earliest(), int64(pick(random, 2*c.HotRetention, c.ColdRetention))))
	if random.IntN(2) == 0 {
		age = int64(pick(random, c.LateWindow, c.HotRetention, c.HotRetention, c.ColdRetention-2*c.ColdBucket)) + random.Int64N(3*int64(c.ColdBucket))
	}
	return max(now-age, c.earliest())
}

// anyFields gives a digit to both fields, or at times to one.
func anyFields(random *rand.Rand, digit uint8) Digits {
	both := Digits{digit, digit}
	return pick(random, both, both, both, both, Digits{digit, 0}, Digits{0, digit})
}

func (s Settings) anyPlainDigit(random *rand.Rand) uint8 {
	if random.IntN(12) == 0 && !s.Ruinous {
		return otherDigit
	}
	return plainDigit
}

// Report writes most of the points of the last bucket's length, and a few late or resent ones.
func (c *Clients) Report(random *rand.Rand) {
	var lines []Line
	now := c.clock.Now()
	add := func(meter string, at int64) {
		if at <= now && !slices.ContainsFunc(lines, func(l Line) bool { return l.Meter == meter && l.Time == at }) {
			lines = append(lines, Line{meter, at, anyFields(random, c.anyPlainDigit(random)), Unknown})
		}
	}
	for _, meter := range c.meters {
		for _, t := range []int64{now - random.Int64N(int64(c.ColdBucket)), now - random.Int64N(int64(c.ColdBucket)), c.anyTime(random)} {
			add(meter, c.stamp(c.bucketOf(t), c.slotOf(t)))
		}
	}
	write, prefix := c.cluster.Write, ""
	if limited, can := c.cluster.(LimitedWriter); can && random.IntN(5) == 0 {
		meter := pick(random, c.meters...)
		prefix = meter[:1+random.IntN(len(meter))]
		write = func(body []byte) (Reply, error) { return limited.WriteLimited(prefix, body) }
	}
	c.attempt(Change{Kind: Write, Lines: lines, Prefix: prefix}, func(change *Change) {
		if reply, err := write(c.spell(lines)); err == nil {
			judge(change.Lines, reply.Refused, Stored)
		}
	})
}
