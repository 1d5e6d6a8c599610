package bucket

import (
	"context"
	"net/http"
	"net/url"
	"sync/atomic"
)

// S3 has no call that cancels an upload which is on its way, so a cold-store adds one. Each of its answers has an epoch, and each upload
// repeats the last that its sender saw. An upload is refused if its folder has been voided since that epoch.
const (
	EpochHeader = "X-Wattshed-Epoch"
	// VoidHeader names such a folder, escaped as in a query, in a HEAD request for the bucket.
	VoidHeader = "X-Wattshed-Void"
)

// Voiding is a Bucket whose service may be able to cancel uploads.
type Voiding interface {
	// VoidUploads has such a service refuse the requests that anyone has sent so far to put an object right in a folder. A Put that
	// still runs sends another.
	VoidUploads(folder string) error
}

// VoidUploads uses that method of a bucket that has it.
func VoidUploads(b Bucket, folder string) error {
	if voiding, ok := b.(Voiding); ok {
		return voiding.VoidUploads(folder)
	}
	return nil
}

type voidKey struct{}

// VoidUploads implements Voiding. Its caller must have had some answer from the service.
func (s *S3) VoidUploads(folder string) error {
	if s.epoch.Load() == nil {
		return nil
	}
	ctx, cancel := callContext()
	defer cancel()
	found, err := s.core.BucketExists(context.WithValue(ctx, voidKey{}, s.folder+folder), s.bucket)
	if err == nil && !found {
		err = ErrNotFound
	}
	return s.describe("cancel the uploads to", folder, err)
}

// withEpochs adds those headers, since the library has no option for them.
type withEpochs struct {
	http.RoundTripper
	last *atomic.Pointer[string]
}

func (w withEpochs) RoundTrip(r *http.Request) (*http.Response, error) {
	if epoch := w.last.Load(); epoch != nil && r.Method != http.MethodGet {
		r = r.Clone(r.Context())
		r.Header.Set(EpochHeader, *epoch)
		if folder, ok := r.Context().Value(voidKey{}).(string); ok {
			r.Header.Set(VoidHeader, url.QueryEscape(folder))
		}
	}
	answer, err := w.RoundTripper.RoundTrip(r)
	if err == nil && answer.Header.Get(EpochHeader) != "" {
		w.last.Store(new(answer.Header.Get(EpochHeader)))
	}
	return answer, err
}
