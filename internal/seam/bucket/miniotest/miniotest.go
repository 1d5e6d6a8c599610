// Package miniotest gives tests a MinIO server that ends with the test.
package miniotest

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/veltra-grid/wattshed/internal/seam/ports"
)

// The server's only key.
const (
	KeyID  = "test-id"
	Secret = "test-secret"
)

// Server is a running MinIO with no buckets.
type Server struct {
	URL    string
	Dir    string // its disk
	Client *minio.Client
	// Environment gives another process the key.
	Environment []string
}

// Start skips the test if the program is not installed.
func Start(t testing.TB) Server {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("the minio server is not installed")
	}
	address, err := ports.Reserve()
	must(err)
	dir := t.TempDir()
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--certs-dir", t.TempDir(), "--address", address, dir)
	server.Env = append(os.Environ(), "MINIO_ROOT_USER="+KeyID, "MINIO_ROOT_PASSWORD="+Secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	must(server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(KeyID, Secret, "")})
	must(err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if _, err = client.ListBuckets(t.Context()); err == nil || time.Now().After(deadline) {
			must(err)
			return Server{"http://" + address, dir, client, []string{"AWS_ACCESS_KEY_ID=" + KeyID, "AWS_SECRET_ACCESS_KEY=" + Secret}}
		}
	}
}
