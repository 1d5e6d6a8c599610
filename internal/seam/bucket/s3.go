package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	maxAttempts = 4
	// Further requests wait for a connection.
	maxConnections = 256
	// A scan opens about idleConnections at once. They are kept only briefly, since every store has as many.
	idleConnections, idleTimeout = 192, 5 * time.Second
	connectTimeout               = 3 * time.Second
	// A call, with its retries, gets callTimeout. A transfer gets that again whenever it has moved.
	callTimeout = 20 * time.Second
)

// CodeUnreadable is the error code with which a cold-store says that its disk cannot read an
// object's bytes.
const CodeUnreadable = "ObjectUnreadable"

// ErrUnconditional is the error of PutNew on a service that has no conditional
// writes.
var ErrUnconditional = errors.New("the service must support conditional writes, with the header If-None-Match")

var (
	errShort = fmt.Errorf("the object ends too soon: %w", io.ErrUnexpectedEOF)
	errCut   = errors.New("the connection broke off")
)

// S3 is a bucket of a cold-store or of any service that speaks Amazon's S3 protocol.
type S3 struct {
	// AwaitUpload, if set, is called before each piece of a large upload goes. It must be set before any.
	AwaitUpload func(bytes int)

	core   *minio.Core
	bucket string
	folder string // in front of every name; empty, or ending in a slash
	// versioning is set once the service has given a version to an object.
	versioning      atomic.Bool
	honoursRequired atomic.Bool
	digests         digests
	expiry          expiry
	parts           *withParts
	patience        time.Duration // callTimeout, which tests lower
	pacer           pacer
}

// OpenS3 prepares a client for http[s]://HOST[:PORT]/BUCKET[/PREFIX] without contacting it. HTTPS trusts
// roots, or the system's authorities if that is nil, and those in AWS_CA_BUNDLE. The key comes from the environment,
// AWS's shared files or, with InstanceRoleVariable, the platform. The region is that in the host's name, or else AWS_REGION.
func OpenS3(address string, roots *x509.CertPool) (*S3, error) {
	return OpenVetted(address, roots, nil)
}

// OpenVetted is like OpenS3, but lets vet refuse a certificate that is otherwise valid.
func OpenVetted(address string, roots *x509.CertPool, vet Vet) (*S3, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") || u.RawQuery != "" {
		return nil, errors.New("the cold URL should look like http://HOST:PORT/BUCKET or https://HOST/BUCKET")
	}
	if u.User != nil {
		return nil, errors.New("the cold URL must hold no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	name, folder, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if folder != "" {
		if !fs.ValidPath(folder) || folder == "." {
			return nil, errors.New("the prefix in the cold URL must have no part that is empty, or only dots")
		}
		folder += "/"
	}
	if err := s3utils.CheckValidBucketNameStrict(name); err != nil {
		return nil, fmt.Errorf("the cold URL should name a bucket, as in http://HOST:PORT/wattshed: %w", err)
	}
	if roots, err = withBundle(roots); err != nil {
		return nil, err
	}
	s := &S3{bucket: name, folder: folder, patience: callTimeout}
	s.parts = &withParts{RoundTripper: vetted{newTransport(roots), vet}, bucket: name}
	transport := withRequired{withExpiry{withTracking{s.parts}, &s.expiry}, &s.honoursRequired}
	s.core, err = minio.NewCore(u.Host, &minio.Options{
		Creds:      keyChain(),
		Secure:     u.Scheme == "https",
		Region:     cmp.Or(s3utils.GetRegionFromURL(*u), os.Getenv("AWS_REGION"), "us-east-1"),
		MaxRetries: maxAttempts,
		Transport:  &yielding{RoundTripper: checkedListings{withDigests{transport, &s.digests}}},
	})
	if err != nil {
		return nil, fmt.Errorf("cold URL %s: %w", address, err)
	}
	s.core.SetS3EnableDualstack(strings.Contains(u.Host, ".dualstack.")) // The library would swap Amazon's host for one that a firewall may not know.
	s.pacer.ping = s.ping
	return s, nil
}

func newTransport(roots *x509.CertPool) *http.Transport {
	return &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:       &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout:   callTimeout, // a busy service leaves connections in its queue
		IdleConnTimeout:       idleTimeout,
		MaxConnsPerHost:       maxConnections,
		MaxIdleConnsPerHost:   idleConnections,
		DisableCompression:    true,
		ExpectContinueTimeout: continueTimeout,
	}
}

func callContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), callTimeout)
}

// Create makes the bucket if it is missing. It asks first, since credentials that may use a bucket
// often may not create one. Those for one prefix may not even ask, but may list that prefix.
func (s *S3) Create() error {
	ctx, cancel := callContext()
	defer cancel()
	exists, err := s.core.BucketExists(ctx, s.bucket)
	if s.folder != "" && minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		exists, err = true, nil
		for object := range s.core.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.folder, MaxKeys: 1}) {
			err = object.Err
			break
		}
	}
	if err == nil && !exists {
		err = s.core.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{})
	}
	if minio.ToErrorResponse(err).Code == minio.BucketAlreadyOwnedByYou {
		return nil
	}
	return s.describe("create", "", err)
}

// Put sends the object in one request, with a digest that the service checks before it keeps anything.
func (s *S3) Put(name string, data io.Reader, size int64) error {
	return s.put(context.Background(), name, data, size, minio.PutObjectOptions{}, func(error) {})
}

// PutNew sends the condition If-None-Match.
func (s *S3) PutNew(name string, data []byte) error {
	return s.PutNewWhile(context.Background(), name, data, func(error) {})
}

// PutNewWhile is PutNew for as long as the context lasts. It tells delayed of each refusal that it outwaits.
func (s *S3) PutNewWhile(wanted context.Context, name string, data []byte, delayed func(error)) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.put(wanted, name, bytes.NewReader(data), int64(len(data)), options, delayed)
	switch answer, _ := errors.AsType[minio.ErrorResponse](err); answer.StatusCode {
	case http.StatusPreconditionFailed:
		return s.describe("put", name, ErrExists)
	case http.StatusNotImplemented:
		return fmt.Errorf("%w: %w", ErrUnconditional, err)
	}
	return err
}

func (s *S3) put(wanted context.Context, name string, data io.Reader, size int64, options minio.PutObjectOptions, delayed func(error)) error {
	ctx := s.newTransfer(size)
	defer ctx.end()
	defer context.AfterFunc(wanted, ctx.end)()
	source, start, err := rewindable(data, size)
	if err != nil {
		return s.describe("put", name, err)
	}
	options.DisableContentSha256, options.DisableMultipart = true, true
	options.Progress = uploaded{ctx, &s.pacer, s.AwaitUpload}
	began := time.Now()
	return s.describe("put", name, patiently(ctx, func() error {
		if size >= PlacedUpload && time.Since(began) < uploadPatience {
			ctx.stalled.Reset(s.patience + (maxAttempts+1)*longestPause) // Its pauses are no stall.
		}
		info, err := s.digests.put(io.NewSectionReader(source, start, size), options, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
			return s.core.Client.PutObject(withValues{ctx, wanted}, s.bucket, s.folder+name, io.NewSectionReader(source, start, size), size, options)
		})
		if info.VersionID != "" {
			s.versioning.Store(true)
		}
		if throttled(err) {
			delayed(s.describe("put", name, err))
		}
		return err
	}))
}

// rewindable returns where the next size bytes of data can be read any number of times.
func rewindable(data io.Reader, size int64) (source io.ReaderAt, start int64, err error) {
	if file, ok := data.(interface {
		io.ReaderAt
		io.Seeker
	}); ok {
		start, err = file.Seek(0, io.SeekCurrent)
		return file, start, err
	}
	whole, err := io.ReadAll(io.LimitReader(data, size))
	return bytes.NewReader(whole), 0, err
}

// ReadAt makes one range request. The library repeats one that gets no answer, but not one whose answer is cut.
func (s *S3) ReadAt(name string, p []byte, off int64) error {
	if len(p) == 0 {
		return nil
	}
	ctx := s.newTransfer(int64(len(p)))
	defer ctx.end()
	var got int
	read := func() error {
		return patiently(ctx, func() (err error) {
			got, err = s.readRange(ctx, name, p, off)
			return err
		})
	}
	err := read()
	if errors.Is(err, errShort) {
		err = read() // One answer may be a proxy's.
	}
	for attempt := 1; errors.Is(err, errCut) && attempt < maxAttempts; attempt++ {
		err = read()
	}
	if at := off + int64(got); errors.Is(err, errCut) && s.withholds(ctx, name, at) {
		err = fmt.Errorf("the service gives other objects, and always breaks off at byte %d of this one: %w", at, errShort)
	}
	return s.describe("read", name, err)
}

// readRange gives errCut only if the service had begun to answer with the range.
func (s *S3) readRange(ctx *transfer, name string, p []byte, off int64) (got int, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(off, off+int64(len(p))-1); err != nil {
		return 0, err
	}
	body, info, header, err := s.core.GetObject(ctx, s.bucket, s.folder+name, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return 0, errShort
	}
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if off > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", off)) {
		return 0, errors.New("the service ignored the range that was asked for")
	}
	// A proxy that got only part of an answer may shorten its length, but leaves its Content-Range as
	// it was.
	promised := strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/", off, off+int64(len(p))-1))
	if info.Size >= 0 && info.Size < int64(len(p)) && !promised {
		return 0, errShort
	}
	if got, err = ctx.fill(p, body); err != nil && ctx.Err() == nil {
		return got, errCut
	}
	return got, err
}

// Delete removes an object, or hides it if the bucket keeps versions.
func (s *S3) Delete(name string) error { return s.describe("delete", name, s.remove(name, "")) }

func (s *S3) remove(name, version string) error {
	ctx, cancel := callContext()
	defer cancel()
	return s.removeWithin(ctx, name, version)
}

func (s *S3) removeWithin(ctx context.Context, name, version string) error {
	return patiently(ctx, func() error {
		return s.core.RemoveObject(ctx, s.bucket, s.folder+name, minio.RemoveObjectOptions{VersionID: version})
	})
}

// List reads the listing a page at a time. If the service throttles it, it goes on from the last
// name.
func (s *S3) List(prefix string, visit func(name string, size int64) error) error {
	return s.ListAfter(prefix, "", visit)
}

// ListAfter implements Seeking.
func (s *S3) ListAfter(prefix, after string, visit func(name string, size int64) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stalled := time.AfterFunc(callTimeout, cancel)
	defer stalled.Stop()
	options := minio.ListObjectsOptions{Prefix: prefix}
	if after != "" {
		options.StartAfter = s.folder + after
	}
	var refusal error // the visitor's, which may look like the service's
	err := patiently(ctx, func() error {
		err := s.list(options, func(object minio.ObjectInfo) error {
			stalled.Stop()
			defer stalled.Reset(callTimeout)
			options.StartAfter, refusal = s.folder+object.Key, visit(object.Key, object.Size)
			return refusal
		})
		if refusal != nil {
			return nil
		}
		return err
	})
	return cmp.Or(refusal, err)
}

// list has a timeout for each wait for the service, and none for the time that the visitor takes.
func (s *S3) list(options minio.ListObjectsOptions, visit func(minio.ObjectInfo) error) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stalled := time.AfterFunc(callTimeout, cancel)
	defer stalled.Stop()
	prefix := options.Prefix
	options.Prefix, options.Recursive = s.folder+prefix, true
	for object := range s.core.ListObjectsIter(ctx, s.bucket, options) {
		stalled.Stop()
		if object.Err != nil {
			return s.describe("list", prefix, object.Err)
		}
		object.Key = strings.TrimPrefix(object.Key, s.folder)
		if err := visit(object); err != nil {
			return err
		}
		stalled.Reset(callTimeout)
	}
	// The library ends a cancelled listing without an error.
	return s.describe("list", prefix, ctx.Err())
}

func (s *S3) describe(action, name string, err error) error {
	if err == nil {
		return nil
	}
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey && answer.XMLName.Local == "":
		// The library takes any 404 for a missing object, and callers would take that for damage.
		err = errors.New("something other than the service answered 404, such as a proxy")
	case answer.Code == minio.NoSuchKey:
		err = ErrNotFound
	case answer.Code == CodeUnreadable:
		err = fmt.Errorf("the service cannot read it from its disk (%s): %w", answer.Message, io.ErrUnexpectedEOF)
	case errors.Is(err, errShort):
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		// The HTTP client reports a broken connection so, and callers would take it for a damaged object.
		err = errCut
	}
	return fmt.Errorf("%s %s/%s/%s: %w", action, s.core.EndpointURL(), s.bucket, s.folder+name, err)
}
