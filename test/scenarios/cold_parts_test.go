package scenarios_test

import (
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestPartsOfAColdStoreServeBehindTLSAndTheKey(t *testing.T) {
	dir := t.TempDir()
	command := func(line string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), strings.Fields(line)...)
		cmd.Dir, cmd.Stderr = dir, t.Output()
		return cmd
	}
	serve := func(flags string) (address string) {
		address, err := ports.Reserve()
		localtest.Must(t, err)
		cmd := command("cold-store --credentials secrets/hosts/127.0.0.1 --listen " + address + " " + flags)
		localtest.Must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return address
	}
	localtest.Must(t, command("credentials --out secrets --roles cold-store 127.0.0.1").Run())
	secrets := filepath.Join(dir, "secrets")
	key, err := auth.ReadSecret(secrets, auth.ColdKeyFile)
	localtest.Must(t, err)
	for line := range strings.FieldsSeq(key) {
		name, value, _ := strings.Cut(line, "=")
		t.Setenv(name, value)
	}
	authority, err := os.ReadFile(filepath.Join(secrets, auth.AuthorityFile))
	localtest.Must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)

	first := serve("--dir first --parts " + serve("--dir part --part"))
	client := func() *bucket.S3 {
		b, err := bucket.OpenS3("https://"+first+"/history", roots)
		localtest.Must(t, err)
		return b
	}
	knowing := client()
	localtest.Eventually(t, knowing.Create)

	// A new client's request is passed on, and one that has had an answer calls the part.
	const passed, direct = "c/1/a.sum.000000", "c/1/a.sum.000001"
	content, back := []byte(strings.Repeat("stripe", 1<<20)), make([]byte, 6<<20)
	localtest.Must(t, client().PutNew(passed, content))
	localtest.Must(t, knowing.PutNew(direct, content))
	for name, reader := range map[string]*bucket.S3{passed: knowing, direct: client()} {
		clear(back)
		localtest.Must(t, reader.ReadAt(name, back, 0))
		if _, err := os.Stat(filepath.Join(dir, "part/history", name)); err != nil || string(back) != string(content) {
			t.Errorf("%s reads back otherwise, or is not on the part: %v", name, err)
		}
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "another")
	if err := client().ReadAt(passed, back, 0); !bucket.Refused(err) {
		t.Errorf("a wrong key gave %v", err)
	}
}
