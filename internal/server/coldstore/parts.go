package coldstore

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A cold store passes its callers' own requests on to its parts, which check the same signature. See bucket.Parts.

// pageTimeout bounds a part's page of a listing, and its look for a required object.
const pageTimeout = 10 * time.Second

var errOtherPart = refusal(http.StatusServiceUnavailable, "ServiceUnavailable", "this process is a part of a cold store, and not the one that was asked for; the cold URL should name the process that has --parts")

// partFailed is a 502, since the part may yet act on the request.
func partFailed(err error) *s3Error {
	return refusal(http.StatusBadGateway, "PartUnavailable", "a part of the cold store did not answer: "+err.Error())
}

// partCaller calls one part, and takes no other's answer.
type partCaller struct {
	*Server
	part bucket.Part
}

// RoundTrip sends a request that this process has received.
func (c partCaller) RoundTrip(received *http.Request) (*http.Response, error) {
	r := received.Clone(received.Context())
	r.RequestURI, r.URL.Scheme = "", c.config.PartsScheme
	r.Header.Del(bucket.RequiredHeader) // That has been checked here.
	c.part.Direct(r)
	answer, err := c.config.PartsTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	answer, err = c.part.Vouch(answer)
	if err == nil {
		answer.Header.Del(bucket.PartHeader)
	}
	return answer, err
}

// require returns errNoRequired if the part lacks an object. That request is this process's own, so it signs it.
func (c partCaller) require(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	r := &http.Request{Method: http.MethodHead, URL: &url.URL{Host: c.part.Address, Path: "/" + name}, Host: c.part.Address, Header: http.Header{}}
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	answer, err := c.RoundTrip(signer.SignV4(*r, c.config.Key.ID, c.config.Key.Secret, "", "us-east-1").WithContext(ctx))
	if err != nil {
		return partFailed(err)
	}
	defer answer.Body.Close()
	switch answer.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusNotFound:
		return errNoRequired
	}
	return partFailed(fmt.Errorf("%s gave %s", c.part.Address, answer.Status))
}

// passOn answers with what a part answers.
func (s *Server) passOn(w http.ResponseWriter, r *http.Request, part bucket.Part) (failure error) {
	proxy := httputil.ReverseProxy{
		Rewrite:      func(*httputil.ProxyRequest) {},
		Transport:    partCaller{s, part},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) { failure = partFailed(err) },
	}
	proxy.ServeHTTP(w, r)
	return failure
}

// listParts returns the objects on each part's page of a listing, and whether any part has more. It fails unless all parts answer.
func (s *Server) listParts(r *http.Request, prefix string) (objects []listedObject, more bool, _ error) {
	if bucket.InRecords(prefix) {
		return nil, false, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
	defer cancel()
	pages := make([]listResult, len(s.parts))
	err := sched.Parallel(sched.Real{}, len(pages), len(pages), func(i int) error {
		return partCaller{s, s.parts[i]}.page(r.WithContext(ctx), &pages[i])
	})
	if err != nil {
		return nil, false, partFailed(err)
	}
	for _, page := range pages {
		objects, more = slices.Concat(objects, page.Contents), more || page.IsTruncated
	}
	return objects, more, nil
}

// page reads the part's page, and unescapes its keys.
func (c partCaller) page(r *http.Request, page *listResult) error {
	answer, err := c.RoundTrip(r)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s gave %s", c.part.Address, answer.Status)
	}
	err = xml.NewDecoder(answer.Body).Decode(page)
	for i := 0; i < len(page.Contents) && err == nil; i++ {
		page.Contents[i].Key, err = url.QueryUnescape(page.Contents[i].Key)
	}
	return err
}
