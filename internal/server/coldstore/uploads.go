package coldstore

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// Connections share a link about equally, so beside the uploads of a thousand stores a read would get a thousandth of it. Only
// the cold store sees all those stores, so it takes a few uploads at a time, and tells the others to slow down.

const (
	// Large and lesser uploads each have uploadsAtOnce places, so that a manifest waits for no segment.
	uploadsAtOnce = 16
	// An upload waits placeWait for a place. It loses the place, but may go on, if it sends nothing for that long.
	placeWait = time.Second
)

var errSlowDown = refusal(http.StatusServiceUnavailable, "SlowDown", "The cold store has as many uploads as it can take.")

// uploadPlaces holds a value for each upload that is under way, but for the smallest.
type uploadPlaces struct{ large, lesser chan struct{} }

func newUploadPlaces() uploadPlaces {
	return uploadPlaces{make(chan struct{}, uploadsAtOnce), make(chan struct{}, uploadsAtOnce)}
}

// take waits until a request's body may be read. The caller must read it through the reader that is returned, and then call leave.
func (all uploadPlaces) take(r *http.Request) (body io.Reader, leave func(), err error) {
	if r.ContentLength < bucket.PlacedUpload {
		return r.Body, func() {}, nil
	}
	places := all.lesser
	if r.ContentLength >= bucket.LargeUpload {
		places = all.large
	}
	select {
	case places <- struct{}{}:
	case <-time.After(placeWait):
		return nil, nil, errSlowDown
	}
	leave = sync.OnceFunc(func() { <-places })
	return placedBody{r.Body, time.AfterFunc(placeWait, leave)}, leave, nil
}

type placedBody struct {
	io.Reader
	stalled *time.Timer
}

func (b placedBody) Read(p []byte) (int, error) {
	b.stalled.Reset(placeWait)
	defer b.stalled.Stop()
	return b.Reader.Read(p)
}
