package auth

import (
	"crypto/x509"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func issueAndLoad(t *testing.T, dir string, names ...string) *Credentials {
	t.Helper()
	hostDir, err := Issue(dir, names, Roles...)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := Load(hostDir)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func TestHostsIssuedAtDifferentTimesTrustEachOther(t *testing.T) {
	dir := t.TempDir()
	first, later := issueAndLoad(t, dir, "db1.example", "192.0.2.1"), issueAndLoad(t, dir, "db2.example")
	if _, err := later.Holder().Verify(x509.VerifyOptions{Roots: first.authority, DNSName: "db2.example"}); err != nil {
		t.Error(err)
	}
	if first.Holder().VerifyHostname("192.0.2.1") != nil || first.Holder().VerifyHostname("db2.example") == nil {
		t.Error("a certificate must cover its host's names, and no others")
	}
	admin, err := ReadSecret(dir, AdminTokenFile)
	if err != nil || first.builtIn[HashToken(admin)] != Admin || later.builtIn[HashToken(admin)] != Admin {
		t.Errorf("both hosts must know the admin token (%v)", err)
	}

	if err := os.Remove(filepath.Join(dir, AdminTokenFile)); err != nil {
		t.Fatal(err)
	}
	if renewed := issueAndLoad(t, dir, "db1.example"); renewed.builtIn[HashToken(admin)] != "" {
		t.Error("a replaced admin token still works")
	}
}

func TestAHostsFolderIsPrivateAndHoldsNoOperatorSecret(t *testing.T) {
	dir := t.TempDir()
	issueAndLoad(t, dir, "db1")
	authorityKey, _ := ReadSecret(dir, authorityKeyFile)
	err := filepath.WalkDir(filepath.Join(dir, HostsDir), func(path string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		text, _ := os.ReadFile(path)
		if err == nil && (info.Mode().Perm()&0o077 != 0 || strings.Contains(string(text), "wst_") || strings.Contains(string(text), authorityKey)) {
			t.Errorf("%s is open to others, or holds a secret of the operator's", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"", "..", "../db1", "db1:7086", "https://db1"} {
		if _, err := Issue(dir, []string{name}, "store"); err == nil {
			t.Errorf("issued a certificate for %q", name)
		}
	}
	if _, err := Issue(dir, []string{"db1"}); err == nil {
		t.Error("a new host got a certificate with no roles named")
	}
	issueAndLoad(t, dir, "db1")
	if _, err := Load(dir); err == nil {
		t.Error("the operator's folder was taken for a host's")
	}
	if _, err := Issue(filepath.Join(dir, HostsDir, "db1"), []string{"db2"}, "store"); err == nil {
		t.Error("a second authority was made in a host's folder")
	}
}

func TestAnExpiredCertificateIsRefused(t *testing.T) {
	dir := t.TempDir()
	// The fake clock lets the test sleep through a certificate's life.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueAndLoad(t, dir, "db1").Holder().NotAfter) + time.Second)
		if _, err := Load(filepath.Join(dir, HostsDir, "db1")); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("loading an expired certificate gave %v", err)
		}
		issueAndLoad(t, dir, "db1")
	})
}

func TestALeakedTokenEndsThoughTheNewCertificateDoesNotFit(t *testing.T) {
	dir := t.TempDir()
	running := issueAndLoad(t, dir, "in1.example", "192.0.2.1")
	leaked, _ := ReadSecret(dir, AdminTokenFile)
	if err := os.Remove(filepath.Join(dir, AdminTokenFile)); err != nil {
		t.Fatal(err)
	}
	issueAndLoad(t, dir, "in1.example")
	fits := func(h Holder) error { return h.VerifyHostname("192.0.2.1") }
	if _, err := running.Reload(fits); err == nil || fits(running.Holder()) != nil {
		t.Errorf("the certificate without the alias was taken: %v", err)
	}
	if running.builtInGrant(HashToken(leaked)).Rights != "" {
		t.Error("the leaked token still works")
	}
}

func TestANewCertificateNeverComesBeforeTheNewTokens(t *testing.T) {
	dir := t.TempDir()
	running := issueAndLoad(t, dir, "db1.example")
	// A folder in the way of the tokens' draft stops Issue where a node may look in.
	if err := os.MkdirAll(filepath.Join(running.dir, tokenHashesFile+".new", "obstacle"), 0o700); err != nil {
		t.Fatal(err)
	}
	for range 30 {
		if _, err := Issue(dir, []string{"db1.example"}, Roles...); err == nil {
			t.Fatal("the tokens were written")
		}
		if changed, err := running.Reload(func(Holder) error { return nil }); changed || err != nil {
			t.Fatalf("the certificate or its key changed before the tokens (%v)", err)
		}
	}
}
