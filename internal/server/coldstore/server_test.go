package coldstore

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

func openServer(t *testing.T, dir string, key Key) *Server {
	t.Helper()
	server, err := Open(t.Context(), Config{Dir: dir, Key: key, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	if err := server.dir.createBucket("cold"); err != nil {
		t.Fatal(err)
	}
	return server
}

func digestOf(content string) string {
	sum := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(sum[:])
}

func request(method, target, content string) *http.Request {
	r := httptest.NewRequest(method, target, strings.NewReader(content))
	r.Header.Set("Content-MD5", digestOf(content))
	return r
}

func expect(t *testing.T, server *Server, r *http.Request, status int, text string) {
	t.Helper()
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, r)
	if answer.Code != status || !strings.Contains(answer.Body.String(), text) {
		t.Errorf("%s %.60s: got %d %s, want %d with %q", r.Method, r.URL, answer.Code, answer.Body, status, text)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	dir := t.TempDir()
	server := openServer(t, dir, Key{})
	expect(t, server, request("PUT", "/cold/a/b", "first"), 200, "")

	damaged := request("PUT", "/cold/a/b", "secomd")
	damaged.Header.Set("Content-MD5", digestOf("second"))
	expect(t, server, damaged, 400, "BadDigest")
	expect(t, server, httptest.NewRequest(http.MethodPut, "/cold/a/b", strings.NewReader("x")), 400, "InvalidDigest")
	expect(t, server, request("PUT", "/cold/a/b?partNumber=1&uploadId=1", "x"), 501, "NotImplemented")
	expect(t, server, request("PUT", "/cold/a", "x"), 409, "both an object and a folder")
	expect(t, server, request("PUT", "/cold/a/b/c", "x"), 409, "both an object and a folder")
	expect(t, server, request("PUT", "/other/a", "x"), 404, "NoSuchBucket")
	expect(t, server, request("PUT", "/.uploads/a", "x"), 400, "InvalidBucketName")
	for _, key := range []string{"../outside", "%2e%2e/outside", "a//b", "a/", ".", "a%00", "%ff", strings.Repeat("k", 256)} {
		expect(t, server, request("PUT", "/cold/"+key, "x"), 400, "InvalidArgument")
	}
	expect(t, server, request("GET", "/cold/a", ""), 404, "NoSuchKey")
	expect(t, server, request("DELETE", "/cold/a", ""), 204, "")

	expect(t, server, request("GET", "/cold/a/b", ""), 200, "first")
	expect(t, server, request("GET", "/cold?list-type=2", ""), 200, "<KeyCount>1<")
	if left, _ := os.ReadDir(filepath.Join(dir, uploadsDir)); len(left) > 0 {
		t.Errorf("refused uploads left %v", left)
	}
}

func TestARestartKeepsObjectsAndDropsPartialUploads(t *testing.T) {
	dir := t.TempDir()
	expect(t, openServer(t, dir, Key{}), request("PUT", "/cold/kept", "content"), 200, "")
	partial := filepath.Join(dir, uploadsDir, "partial")
	if err := os.WriteFile(partial, []byte("cont"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, openServer(t, dir, Key{}), request("GET", "/cold/kept", ""), 200, "content")
	if _, err := os.Stat(partial); err == nil {
		t.Error("the partial upload is still there")
	}
}

func TestPruningFoldersNeverFailsANeighboursUpload(t *testing.T) {
	dir := t.TempDir()
	server := openServer(t, dir, Key{})
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			target := fmt.Sprintf("/cold/shared/folder/%d", writer)
			for range 30 {
				expect(t, server, request("PUT", target, "x"), 200, "")
				expect(t, server, request("GET", "/cold?list-type=2", ""), 200, fmt.Sprintf("%%2F%d<", writer))
				expect(t, server, request("DELETE", target, ""), 204, "")
			}
		})
	}
	writers.Wait()
	if left, err := os.ReadDir(filepath.Join(dir, "cold")); err != nil || len(left) > 0 {
		t.Errorf("the emptied bucket holds %v (%v)", left, err)
	}
}

func TestOnlyRequestsSignedWithTheKeyAreServed(t *testing.T) {
	key := Key{ID: "id", Secret: "secret"}
	server := openServer(t, t.TempDir(), key)
	signed := func(r *http.Request, key Key) *http.Request {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		return signer.SignV4(*r, key.ID, key.Secret, "", "eu-west-1")
	}
	expect(t, server, signed(request("PUT", "/cold/a%20b", "x"), key), 200, "")
	expect(t, server, request("GET", "/cold/a%20b", ""), 403, "AccessDenied")
	expect(t, server, signed(request("GET", "/cold/a%20b", ""), Key{"id", "guess"}), 403, "AccessDenied")
	expect(t, server, signed(request("GET", "/cold/a%20b", ""), Key{"other", "secret"}), 403, "AccessDenied")

	altered := signed(request("GET", "/cold/a%20b", ""), key)
	altered.Method = http.MethodDelete
	expect(t, server, altered, 403, "AccessDenied")

	unsignedDigest := signed(httptest.NewRequest(http.MethodPut, "/cold/c", strings.NewReader("x")), key)
	unsignedDigest.Header.Set("Content-MD5", digestOf("x"))
	expect(t, server, unsignedDigest, 403, "AccessDenied")

	if err := key.verify(signed(request("GET", "/cold/c", ""), key), time.Now().Add(time.Hour)); err == nil {
		t.Error("a request was accepted an hour after it was signed")
	}
}

func TestAClientThatStallsLosesItsPlace(t *testing.T) {
	server, admitted := openServer(t, t.TempDir(), Key{}), make(chan struct{}, 2)
	server.stallTimeout = 50 * time.Millisecond
	server.config.Admitted = func(r *http.Request) {
		front.Trust(r)
		admitted <- struct{}{}
	}
	handler := api.NewHandler([]api.Route{{Pattern: "/", Scope: auth.Public, Handler: server.ServeHTTP}}, &auth.Guard{}, prometheus.NewRegistry())
	port, portErr := front.New(front.Config{HTTP: &http.Server{Handler: handler}, Places: 1, Stop: t.Context()})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || portErr != nil {
		t.Fatal(err, portErr)
	}
	go port.Serve(listener) //nolint:errcheck // it ends with the test
	defer port.Close()
	stalled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer stalled.Close()
	fmt.Fprintf(stalled, "PUT /cold/a HTTP/1.1\r\nHost: cold\r\nContent-Length: 2\r\nContent-MD5: %s\r\n\r\nx", digestOf("xy"))
	<-admitted
	answer, err := (&http.Client{Timeout: 30 * time.Second}).Get("http://" + listener.Addr().String() + "/cold/a")
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusNotFound {
		t.Errorf("the next client got %s", answer.Status)
	}
}
