package bucket

import (
	"crypto/sha256"
	"encoding/base64"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/klauspost/cpuid/v2"
	"github.com/minio/minio-go/v7"
)

// A signed digest ties an upload's body to its key. Every service takes MD5, which was the larger part of an upload's cost. SHA-256
// does as well, and is far quicker on a processor that has instructions for it. So it is used where both ends have those.

const (
	// SHA256Header has the digest of an upload.
	SHA256Header = "X-Amz-Checksum-Sha256"
	// PrefersSHA256Header is in each answer of a cold-store that would rather check that one.
	PrefersSHA256Header = "X-Wattshed-Prefers-Sha256"
	// CodeNoDigest is the error code with which a cold-store refuses an upload that has no digest which it knows.
	CodeNoDigest = "InvalidDigest"
)

// HasQuickSHA256 reports whether this processor has those instructions.
func HasQuickSHA256() bool { return cpuid.CPU.AnyOf(cpuid.SHA, cpuid.SHA2) }

// digests chooses the digest of a client's uploads.
type digests struct {
	// preferred follows the service's last answer. refused is set for good once SHA-256 has not got through, as behind some proxy.
	preferred, refused atomic.Bool
}

// put makes an upload, with options to which it has added a digest of the body.
func (d *digests) put(body io.Reader, options minio.PutObjectOptions, send func(minio.PutObjectOptions) (minio.UploadInfo, error)) (minio.UploadInfo, error) {
	if d.preferred.Load() && !d.refused.Load() && HasQuickSHA256() {
		sum, withSum := sha256.New(), options
		if _, err := io.Copy(sum, body); err != nil {
			return minio.UploadInfo{}, err
		}
		withSum.UserMetadata = map[string]string{SHA256Header: base64.StdEncoding.EncodeToString(sum.Sum(nil))}
		if info, err := send(withSum); minio.ToErrorResponse(err).Code != CodeNoDigest {
			return info, err
		}
		d.refused.Store(true)
	}
	options.SendContentMd5 = true
	return send(options)
}

// withDigests notes what the service prefers.
type withDigests struct {
	http.RoundTripper
	digests *digests
}

func (w withDigests) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := w.RoundTripper.RoundTrip(r)
	if err == nil {
		w.digests.preferred.Store(answer.Header.Get(PrefersSHA256Header) != "")
	}
	return answer, err
}
