// Package coldstore serves a directory as object storage, through the part of Amazon's S3 protocol
// that the cold tier uses. It answers a change only after the files and folders are synced.
package coldstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// The first three limits are S3's, and the last is the file system's.
const (
	maxObjectBytes  = 5 << 30
	maxKeyBytes     = 1024
	maxPageKeys     = 1000
	maxSegmentBytes = 255
)

// Config describes a cold store.
type Config struct {
	// Dir must exist, and no other process may serve it.
	Dir string
	// Key signs every request. The zero Key lets anyone in.
	Key Key
	// Delay is added to each request, to stand in for a distant service.
	Delay time.Duration
	Log   *slog.Logger
	// Admitted, if set, hears of each request that the Key lets in.
	Admitted func(*http.Request)

	// IsPart makes this a part of another cold store.
	IsPart bool
	// Parts are the addresses of this one's parts, which it calls by PartsScheme and PartsTransport.
	Parts          []string
	PartsScheme    string
	PartsTransport http.RoundTripper
}

// Server is an http.Handler for paths of the form /BUCKET and /BUCKET/KEY.
type Server struct {
	config       Config
	dir          *directory
	uploads      uploadPlaces
	stallTimeout time.Duration // the constant, which tests lower
	partID       string        // "" unless this is a part
	parts        bucket.Parts
	watch        partsWatch
}

// Open prepares to serve the directory. At the first start with Parts, it waits for them until the context ends.
func Open(ctx context.Context, config Config) (*Server, error) {
	dir, err := openDirectory(config.Dir)
	if err != nil {
		return nil, err
	}
	s := &Server{config: config, dir: dir, uploads: newUploadPlaces(), stallTimeout: stallTimeout}
	if err := s.settleLayout(ctx); err != nil {
		return nil, errors.Join(err, dir.root.Close())
	}
	s.watchParts()
	return s, nil
}

// Close releases the directory.
func (s *Server) Close() error {
	s.watch.stop()
	return s.dir.root.Close()
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(s.config.Delay)
	w.Header().Set(bucket.TimeHeader, strconv.FormatInt(time.Now().Unix(), 10))
	if bucket.HasQuickSHA256() {
		w.Header().Set(bucket.PrefersSHA256Header, "1")
	}
	if s.partID != "" {
		w.Header().Set(bucket.PartHeader, s.partID)
	}
	if s.parts != nil {
		w.Header().Set(bucket.PartsHeader, s.parts.String())
		w.Header().Set(bucket.OutageHeader, s.watch.outage())
	}
	err := s.serve(w, r)
	if err == nil {
		return
	}
	answer, ok := errors.AsType[*s3Error](err)
	if !ok {
		s.config.Log.Error("cold store request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		answer = refusal(http.StatusInternalServerError, "InternalError", err.Error())
	}
	writeXML(w, answer.status, answer)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	if r.Header.Get(bucket.PartHeader) != s.partID {
		return errOtherPart
	}
	if s.config.Key != (Key{}) {
		if err := s.config.Key.verify(r, time.Now()); err != nil {
			return err
		}
	}
	if s.config.Admitted != nil {
		s.config.Admitted(r)
	}
	s.allowTime(w, min(r.ContentLength, maxObjectBytes))
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if s3utils.CheckValidBucketNameStrict(bucket) != nil {
		return errBucketName
	}
	if key == "" && r.Method == http.MethodPut && r.URL.RawQuery == "" {
		return s.dir.createBucket(bucket)
	}
	err := s.dir.checkBucket(bucket)
	if errors.Is(err, errNoSuchBucket) && s.partID != "" { // Only the cold store itself is asked to create one.
		err = s.dir.createBucket(bucket)
	}
	if err != nil {
		return err
	}
	switch {
	case key != "":
		return s.serveObject(w, r, bucket, key)
	case r.Method == http.MethodHead:
		return nil
	case r.Method == http.MethodGet && r.URL.Query().Get("list-type") == "2":
		return s.list(w, r, bucket)
	}
	return errUnsupported
}

// keyIn returns the key that a header names, or "".
func keyIn(r *http.Request, header string) (string, error) {
	key, err := url.QueryUnescape(r.Header.Get(header))
	if err != nil || key != "" && !validKey(key) {
		return "", errKey
	}
	return key, nil
}

func validKey(key string) bool {
	tooLong := func(segment string) bool { return len(segment) > maxSegmentBytes }
	return fs.ValidPath(key) && key != "." && len(key) <= maxKeyBytes && !strings.Contains(key, "\x00") &&
		!slices.ContainsFunc(strings.Split(key, "/"), tooLong)
}

func (s *Server) serveObject(w http.ResponseWriter, r *http.Request, bucket, key string) error {
	changes := r.Method == http.MethodPut || r.Method == http.MethodDelete
	switch {
	case !validKey(key):
		return errKey
	case r.URL.RawQuery != "":
		// A query asks for something other than the object, such as one part of an upload.
		return errUnsupported
	case r.Method == http.MethodPut && hasExpired(r):
		return errExpired
	case changes:
		if err := s.checkRequired(w, r, bucket); err != nil {
			return err
		}
	}
	if part, found := s.parts.Holder(key); found {
		return s.passOn(w, r, part)
	}
	name := bucket + "/" + key
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		return s.get(w, r, name)
	case http.MethodPut:
		return s.put(w, r, name)
	case http.MethodDelete:
		if err := s.dir.remove(name); err != nil {
			return err
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	return errUnsupported
}

// hasExpired reports whether an upload was made so long ago that a signature would have lapsed. Its object may have been erased since.
func hasExpired(r *http.Request) bool {
	told, err := strconv.ParseInt(r.Header.Get(bucket.TimeHeader), 10, 64)
	return err == nil && time.Since(time.Unix(told, 0)).Abs() > maxSkew
}

// checkRequired refuses a request if the bucket lacks the object that it requires. So a deletion or a blanking that was
// delayed cannot hit an older copy of the bucket that has been put back meanwhile.
func (s *Server) checkRequired(w http.ResponseWriter, r *http.Request, bucketName string) error {
	key, err := keyIn(r, bucket.RequiredHeader)
	if key == "" {
		return err
	}
	w.Header().Set(bucket.RequiredHeader, url.QueryEscape(key))
	if part, found := s.parts.Holder(key); found {
		return partCaller{s, part}.require(r.Context(), bucketName+"/"+key)
	}
	file, _, err := s.dir.open(bucketName + "/" + key)
	if errors.Is(err, errNoSuchKey) {
		return errNoRequired
	}
	if err != nil {
		return err
	}
	return file.Close()
}

func (s *Server) get(w http.ResponseWriter, r *http.Request, name string) error {
	file, info, err := s.dir.open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return serveFile(w, r, info.ModTime(), struct {
		io.Reader
		io.Seeker
	}{s.whileMoving(w, file, info.Size()), file})
}

func (s *Server) put(w http.ResponseWriter, r *http.Request, name string) error {
	header, sum := digestHeader(r)
	digest, err := base64.StdEncoding.DecodeString(r.Header.Get(header))
	condition := r.Header.Get("If-None-Match")
	switch {
	case strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-"):
		return errUnsupported
	case err != nil || len(digest) != sum.Size():
		return errNoDigest
	case r.Header.Get("If-Match") != "" || condition != "" && condition != "*":
		return errUnsupported
	case r.ContentLength < 0:
		return errNoLength
	case r.ContentLength > maxObjectBytes:
		return errTooLarge
	}
	placed, leave, err := s.uploads.take(r)
	if err != nil {
		return err
	}
	defer leave()
	body := &checkedBody{body: s.whileMoving(w, placed, r.ContentLength), sum: sum, want: digest}
	if err := s.dir.put(name, body, condition == "*"); err != nil {
		return err
	}
	w.Header().Set("ETag", strconv.Quote(hex.EncodeToString(digest)))
	return nil
}

// digestHeader returns the header that is to have the digest of an upload, and its hash.
func digestHeader(r *http.Request) (header string, _ hash.Hash) {
	if r.Header.Get("Content-MD5") == "" && r.Header.Get(bucket.SHA256Header) != "" {
		return bucket.SHA256Header, sha256.New()
	}
	return "Content-MD5", md5.New()
}

// checkedBody reaches io.EOF only if the whole upload arrived and matches its digest.
type checkedBody struct {
	body io.Reader
	sum  hash.Hash
	want []byte
}

func (c *checkedBody) Read(p []byte) (int, error) {
	n, err := c.body.Read(p)
	c.sum.Write(p[:n])
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return n, errIncomplete
	case err != nil && !bytes.Equal(c.sum.Sum(nil), c.want):
		return n, errBadDigest
	}
	return n, err
}

// list answers with one page. The continuation token is the page's last key, escaped.
func (s *Server) list(w http.ResponseWriter, r *http.Request, bucket string) error {
	query := r.URL.Query()
	size, err := strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxPageKeys)))
	if err != nil || size < 1 {
		return errMaxKeys
	}
	resume, err := url.QueryUnescape(query.Get("continuation-token"))
	if err != nil {
		return errKey
	}
	if query.Get("delimiter") != "" {
		return errUnsupported
	}
	size = min(size, maxPageKeys)
	page := listing{bucket: bucket, prefix: query.Get("prefix"), after: cmp.Or(resume, query.Get("start-after")), limit: size + 1}
	// With parts, the last page may have ended elsewhere than this process's own, and what is cached may then be an older listing's.
	page.continued = resume != "" && s.parts == nil && s.partID == ""
	if err := s.dir.walk(&page, ""); err != nil {
		return err
	}
	objects, more, err := s.listParts(r, page.prefix)
	if err != nil {
		return err
	}
	objects = append(objects, page.objects...)
	slices.SortFunc(objects, func(a, b listedObject) int { return strings.Compare(a.Key, b.Key) })
	result := listResult{Name: bucket, EncodingType: "url", KeyCount: min(size, len(objects)), IsTruncated: more || len(objects) > size}
	result.Contents = objects[:result.KeyCount]
	for i := range result.Contents {
		result.Contents[i].Key = url.QueryEscape(result.Contents[i].Key)
	}
	if result.IsTruncated {
		result.NextContinuationToken = result.Contents[size-1].Key
	}
	writeXML(w, http.StatusOK, result)
	return nil
}
