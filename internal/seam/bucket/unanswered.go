package bucket

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Doubting is a Bucket that remembers the uploads which its service may still carry out. A Put that has succeeded can have left some, in
// its earlier attempts.
type Doubting interface {
	// Unanswered returns those of the newest MaxUnanswered names, the oldest first.
	Unanswered() []Upload
}

// MaxUnanswered bounds the memory of a Doubting bucket.
const MaxUnanswered = 4096

// Upload is the last attempt to put an object that got no answer from the service itself. Age is how long ago it ended.
type Upload struct {
	Name string
	Age  time.Duration
}

// Unanswered uses that method of a bucket that has it.
func Unanswered(b Bucket) []Upload {
	if doubting, ok := b.(Doubting); ok {
		return doubting.Unanswered()
	}
	return nil
}

// Doubts is the memory of a Doubting bucket. The zero Doubts is ready, and safe for concurrent use.
type Doubts struct {
	mu  sync.Mutex
	all []doubt
}

type doubt struct {
	name  string
	ended time.Time
}

// Note adds an attempt that has just ended.
func (d *Doubts) Note(name string, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.all = append(slices.DeleteFunc(d.all, func(old doubt) bool { return old.name == name }), doubt{name, now})
	d.all = d.all[max(0, len(d.all)-MaxUnanswered):]
}

// At returns what Unanswered gives at some time.
func (d *Doubts) At(now time.Time) (uploads []Upload) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, one := range d.all {
		uploads = append(uploads, Upload{one.name, now.Sub(one.ended)})
	}
	return uploads
}

// Unanswered implements Doubting.
func (s *S3) Unanswered() []Upload { return s.doubts.At(time.Now()) }

type doubtKey struct{}

// doubting returns the context for the attempts to put an object.
func (s *S3) doubting(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, doubtKey{}, func() { s.doubts.Note(name, time.Now()) })
}

// withDoubts sees each attempt, since the library repeats them without a word.
type withDoubts struct{ http.RoundTripper }

func (w withDoubts) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := w.RoundTripper.RoundTrip(r)
	note, upload := r.Context().Value(doubtKey{}).(func())
	if failure, ok := errors.AsType[*net.OpError](err); !upload || ok && failure.Op == "dial" {
		return answer, err
	}
	if err != nil || answer.StatusCode == http.StatusBadGateway || answer.StatusCode == http.StatusGatewayTimeout {
		note()
	}
	return answer, err
}
