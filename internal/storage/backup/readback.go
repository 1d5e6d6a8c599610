package backup

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// One process would take weeks to decode a full bucket. So a deep check of a running cluster has each group's leader read back
// that group's files. A file can take minutes, so the checker repeats its question until the answer is there.

const (
	// readBacksAtOnce bounds the files that one store reads back at a time, and those of a folder that a check asks for.
	readBacksAtOnce = 4
	// A question waits up to answerWait for the outcome. One that nobody has asked for in outcomeLife is forgotten.
	answerWait, outcomeLife = 200 * time.Millisecond, time.Minute
)

// A ReadBackQuestion names a segment or a copy of a group's catalog.
type ReadBackQuestion struct {
	// Check is drawn for each check, so that none gets the outcome of an earlier one.
	Check  uint64 `json:"check,string"`
	Object string `json:"object"`
}

// A ReadBackAnswer has neither field for a file that is sound, or that the group no longer needs.
type ReadBackAnswer struct {
	Pending bool   `json:"pending,omitempty"`
	Damage  string `json:"damage,omitempty"`
}

// ReadBacks does one store's part in deep checks, in the time that its scheduler leaves for upkeep.
type ReadBacks struct {
	Store     *objstore.Store
	Scheduler *admit.Scheduler

	mu      sync.Mutex
	running int
	known   map[ReadBackQuestion]*readBack
}

type readBack struct {
	answer  ReadBackAnswer
	err     error
	askedAt time.Duration
	busy    *sched.Semaphore // held until the answer is there
}

// Ask begins to read back a file if there is room, and waits a moment for the outcome. An error means that the bucket could not be read.
func (r *ReadBacks) Ask(c *catalog.Catalog, q ReadBackQuestion) (ReadBackAnswer, error) {
	job := r.find(c, q)
	if job == nil || !job.busy.Acquire(1, answerWait) {
		return ReadBackAnswer{Pending: true}, nil
	}
	defer job.busy.Release(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.known, q)
	return job.answer, job.err
}

// find returns the work on a question, or nil if there is no room to begin it.
func (r *ReadBacks) find(c *catalog.Catalog, q ReadBackQuestion) *readBack {
	rt := r.Store.Runtime
	r.mu.Lock()
	maps.DeleteFunc(r.known, func(_ ReadBackQuestion, job *readBack) bool { return rt.Elapsed()-job.askedAt > outcomeLife })
	job := r.known[q]
	begins := job == nil && r.running < readBacksAtOnce
	if begins {
		if job = (&readBack{busy: sched.NewSemaphore(rt, 1)}); r.known == nil {
			r.known = map[ReadBackQuestion]*readBack{}
		}
		job.busy.Acquire(1, 0)
		r.known[q], r.running = job, r.running+1
	}
	if job != nil {
		job.askedAt = rt.Elapsed()
	}
	r.mu.Unlock()
	if begins {
		rt.Go(func() { r.run(job, c, q.Object) })
	}
	return job
}

func (r *ReadBacks) run(job *readBack, c *catalog.Catalog, object string) {
	job.err = r.Store.Labour(r.Scheduler, overdueAfter, func(l *objstore.Labour) error {
		files := catalog.FilesOf(c)
		if i := slices.IndexFunc(files, func(s catalog.Segment) bool { return s.Name == object }); i >= 0 {
			return inSource(files[i], l.Verify(files[i]))
		}
		copies := slices.Concat(c.OwnCopies(), c.Stranded)
		if i := slices.IndexFunc(copies, func(copied catalog.Copy) bool { return copied.Object == object }); i >= 0 {
			return l.VerifyCopy(copies[i])
		}
		return nil
	})
	if errors.Is(job.err, objstore.ErrDamaged) {
		job.answer.Damage, job.err = job.err.Error(), nil
	}
	r.mu.Lock()
	r.running--
	r.mu.Unlock()
	job.busy.Release(1)
}

// reportedDamage is an objstore.ErrDamaged in the words of the store that found it.
type reportedDamage string

func (d reportedDamage) Error() string { return string(d) }
func (reportedDamage) Unwrap() error   { return objstore.ErrDamaged }

// readBack has a folder's leader read back a file if the Archive can ask it, and otherwise runs locally.
func (t *Archive) readBack(folder, object string, locally func(*objstore.Labour) error) error {
	if t.AskLeader == nil {
		t.decoders.Acquire(1, sched.Forever)
		defer t.decoders.Release(1)
		return locally(&objstore.Labour{Store: t.Store})
	}
	for q := (ReadBackQuestion{t.Runtime.Rand(), object}); ; {
		switch answer, err := t.AskLeader(folder, q); {
		case answer.Damage != "":
			return reportedDamage(answer.Damage)
		case err != nil || !answer.Pending:
			return err
		}
		sched.Sleep(t.Runtime, answerWait)
	}
}
