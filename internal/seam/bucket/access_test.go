package bucket_test

import (
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

// keyless leaves the process with no key but what the test puts in the file that it returns, and points its
// metadata service at a mock.
func keyless(t *testing.T, metadata http.HandlerFunc) (file string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == bucket.InstanceRoleVariable {
			t.Setenv(name, "")
		}
	}
	mock := httptest.NewServer(metadata)
	t.Cleanup(mock.Close)
	file = filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.URL)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_CONFIG_FILE", file+".none")
	return file
}

// signer returns what makes one request to a mock bucket, and gives the id of the key that signed it.
func signer(t *testing.T) func() string {
	var header atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	b, err := bucket.OpenS3(server.URL+"/cold", nil)
	must(t, err)
	return func() string {
		must(t, b.Delete("object"))
		id, _, _ := strings.Cut(strings.TrimPrefix(header.Load().(string), "AWS4-HMAC-SHA256 Credential="), "/")
		return id
	}
}

func awaitKey(t *testing.T, sign func() string, want string) {
	t.Helper()
	sign()
	time.Sleep(300 * time.Millisecond) // a key is kept for 250 ms at least, and no longer once it is stale
	if id := sign(); id != want {
		t.Fatalf("signed by %q, and not by %s", id, want)
	}
}

func TestAKeyFileIsFollowedAndNoMetadataServiceIsAskedByDefault(t *testing.T) {
	file := keyless(t, func(http.ResponseWriter, *http.Request) { t.Error("the metadata service was asked") })
	sign := signer(t)
	if id := sign(); id != "" {
		t.Errorf("with no key, a request was signed by %s", id)
	}
	for _, want := range []string{"first", "second"} {
		must(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=s\n", want), 0o600))
		awaitKey(t, sign, want)
	}
}

func TestAnInstanceRolesKeyIsRenewedOnceItHasExpired(t *testing.T) {
	var issued atomic.Int64
	keyless(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/role") {
			fmt.Fprint(w, "role")
			return
		}
		n := issued.Add(1) // Only the first key has expired.
		fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":"key%d","SecretAccessKey":"s","Token":"t","Expiration":%q}`,
			n, time.Now().Add(time.Duration(2*n-3)*time.Hour).Format(time.RFC3339))
	})
	t.Setenv(bucket.InstanceRoleVariable, "true")
	sign := signer(t)
	awaitKey(t, sign, "key2")
	if n := issued.Load(); n != 2 {
		t.Errorf("%d keys were fetched", n)
	}
}

func TestSlowDownIsWaitedOut(t *testing.T) {
	const refusals = 5 // one more than the library's attempts
	var mu sync.Mutex
	refused := map[string]int{}
	b := coldStoreBehind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		refused[r.Method+r.URL.Path]++
		refuse := refused[r.Method+r.URL.Path] <= refusals && (strings.Contains(r.URL.Path, "trial") || r.URL.Query().Has("list-type"))
		mu.Unlock()
		if !refuse {
			store.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
	})
	must(t, b.(*bucket.S3).Prove("me"))
}

func TestACompanysAuthorityIsTrustedThroughTheBundle(t *testing.T) {
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: t.TempDir(), Key: testKey, Log: slog.Default()})
	must(t, err)
	server := httptest.NewTLSServer(store)
	t.Cleanup(func() { server.Close(); store.Close() })
	if openS3(t, server.URL).Create() == nil {
		t.Fatal("an unknown authority was trusted")
	}
	file := filepath.Join(t.TempDir(), "company.crt")
	must(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", file)
	must(t, openS3(t, server.URL).Create())
}

func TestAVisitorsErrorEndsAListingThoughItAsksToSlowDown(t *testing.T) {
	b := coldStoreBehind(t, http.Handler.ServeHTTP)
	must(t, b.Put("a", strings.NewReader("content"), 7))
	if b.List("", func(string, int64) error { return minio.ErrorResponse{Code: "SlowDown"} }) == nil {
		t.Error("the listing passed over the object, and succeeded")
	}
}
