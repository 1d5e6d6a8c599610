package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 20 * year
	hostLifetime      = 2 * year
	// backdating lets a host whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
	// HostsDir is the folder, inside the operator's, that holds one folder for each host.
	HostsDir = "hosts"
	// ColdStoreRole is the role of a host that runs cold-store. It is no node.
	ColdStoreRole = "cold-store"
)

// Roles are those that a certificate can carry.
var Roles = []string{"control", "store", "router", ColdStoreRole}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9_.-]*[A-Za-z0-9])?$`)

// Issue writes the folder of a host that is reached by the given names and addresses, and returns
// its path. It first creates whichever of the cluster's secrets are missing from the operator's
// folder, so the same call starts a cluster, adds a host and renews a certificate.
//
// With no roles, a host keeps those that it has.
func Issue(dir string, names []string, roles ...string) (string, error) {
	hostDir := filepath.Join(dir, HostsDir, names[0])
	if len(roles) == 0 {
		roles = rolesIn(hostDir)
	}
	if len(roles) == 0 {
		return "", fmt.Errorf("%s has no roles yet; give it those that it needs with --roles, of %s", names[0], strings.Join(Roles, ", "))
	}
	template, err := hostTemplate(names, roles)
	if err != nil {
		return "", err
	}
	if err := disk.MakeFolder(hostDir); err != nil {
		return "", err
	}
	authority, err := openAuthority(dir)
	if err != nil {
		return "", err
	}
	files, err := sharedFiles(dir)
	if err != nil {
		return "", err
	}
	certificate, key, err := certify(template, &authority)
	if err != nil {
		return "", err
	}
	if !slices.Contains(roles, "store") && !slices.Contains(roles, ColdStoreRole) {
		delete(files, ColdKeyFile)
		err = os.RemoveAll(filepath.Join(hostDir, ColdKeyFile))
	}
	if err := errors.Join(err, writeFiles(hostDir, files)); err != nil {
		return "", err
	}
	// The certificate comes last, so a running node that has taken it up knows the new tokens too.
	return hostDir, writeFiles(hostDir, map[string][]byte{certificateFile: certificate, keyFile: key})
}

func rolesIn(hostDir string) []string {
	old, err := tls.LoadX509KeyPair(filepath.Join(hostDir, certificateFile), filepath.Join(hostDir, keyFile))
	if err != nil {
		return nil
	}
	return Holder{old.Leaf}.Roles()
}

// IsHost reports whether a certificate can be issued for a name.
func IsHost(name string) bool { return net.ParseIP(name) != nil || hostPattern.MatchString(name) }

func hostTemplate(names, roles []string) (*x509.Certificate, error) {
	for _, role := range roles {
		if !slices.Contains(Roles, role) {
			return nil, fmt.Errorf("the roles are %s, and not %q", strings.Join(Roles, ", "), role)
		}
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(time.Now().UnixNano()),
		Subject:      pkix.Name{CommonName: names[0], OrganizationalUnit: roles},
		NotAfter:     time.Now().Add(hostLifetime),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for i, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if IsHost(name) || i > 0 && IsHost(strings.TrimPrefix(name, "*.")) {
			template.DNSNames = append(template.DNSNames, name)
		} else {
			return nil, fmt.Errorf("%q is not a host name or an IP address; leave out any port", name)
		}
	}
	return template, nil
}

// openAuthority creates an authority only where there is no certificate of one, since a second
// authority would issue certificates that the running cluster refuses.
func openAuthority(dir string) (tls.Certificate, error) {
	if _, err := os.Stat(filepath.Join(dir, AuthorityFile)); errors.Is(err, fs.ErrNotExist) {
		certificate, key, err := certify(&x509.Certificate{
			Subject:  pkix.Name{CommonName: "Wattshed cluster " + rand.Text()[:8]},
			NotAfter: time.Now().Add(authorityLifetime),
			KeyUsage: x509.KeyUsageCertSign,
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}, nil)
		if err == nil {
			err = disk.WriteFile(disk.OS(dir), authorityKeyFile, key)
		}
		if err == nil { // The certificate says that there is an authority, so it comes last.
			err = disk.WriteFile(disk.OS(dir), AuthorityFile, certificate)
		}
		if err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(filepath.Join(dir, AuthorityFile), filepath.Join(dir, authorityKeyFile))
}

// SelfSigned returns a certificate for a host's names that no authority vouches for, and its key, both in PEM.
func SelfSigned(names []string) (certificate, key []byte, _ error) {
	template, err := hostTemplate(names, nil)
	if err != nil {
		return nil, nil, err
	}
	return certify(template, nil)
}

// certify draws a key and has the authority sign it. With no authority, the key signs itself.
func certify(template *x509.Certificate, authority *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}), err
}

// sharedFiles returns the files that are the same on every host.
func sharedFiles(dir string) (map[string][]byte, error) {
	authority, authorityErr := os.ReadFile(filepath.Join(dir, AuthorityFile))
	coldKey, coldErr := keepSecret(dir, ColdKeyFile, "AWS_ACCESS_KEY_ID=wattshed\nAWS_SECRET_ACCESS_KEY="+rand.Text())
	admin, adminErr := keepSecret(dir, AdminTokenFile, NewToken())
	monitor, monitorErr := keepSecret(dir, MonitorTokenFile, NewToken())
	hashes, err := json.Marshal(map[Hash]Scope{HashToken(admin): Admin, HashToken(monitor): Monitor})
	files := map[string][]byte{AuthorityFile: authority, ColdKeyFile: []byte(coldKey + "\n"), tokenHashesFile: hashes}
	return files, errors.Join(authorityErr, coldErr, adminErr, monitorErr, err)
}

// keepSecret returns the secret in a file, after storing the fresh one if the file is missing.
func keepSecret(dir, name, fresh string) (string, error) {
	secret, err := ReadSecret(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return fresh, disk.WriteFile(disk.OS(dir), name, []byte(fresh+"\n"))
	}
	return secret, err
}

// ReadSecret returns the text of one file of a credentials folder, without its line ending.
func ReadSecret(dir, name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(text)), err
}

func writeFiles(dir string, files map[string][]byte) error {
	for name, content := range files {
		if err := disk.WriteFile(disk.OS(dir), name, content); err != nil {
			return err
		}
	}
	return nil
}
