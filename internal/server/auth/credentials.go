package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// The files of the operator's folder and of each host's. Both hold AuthorityFile, and a host that uses the bucket has ColdKeyFile too.
const (
	AuthorityFile    = "ca.crt"
	AdminTokenFile   = "admin.token"
	MonitorTokenFile = "monitor.token"
	ColdKeyFile      = "cold.env"
	authorityKeyFile = "ca.key"
	certificateFile  = "node.crt"
	keyFile          = "node.key"
	tokenHashesFile  = "tokens.json"
)

// Credentials are what one host holds: its certificate, the cluster's authority, and the hashes of
// the two tokens that work before the cluster is formed.
type Credentials struct {
	dir       string
	authority *x509.CertPool
	// Roots holds the cluster's authority and the system's, for reaching the cold store.
	Roots *x509.CertPool

	// mu guards what Reload replaces.
	mu          sync.RWMutex
	certificate *tls.Certificate
	builtIn     map[Hash]Scope
}

// Load reads a host's folder, as Issue wrote it. It refuses a certificate that peers would refuse.
func Load(dir string) (*Credentials, error) {
	c := &Credentials{dir: dir, authority: x509.NewCertPool()}
	err := appendAuthorities(c.authority, filepath.Join(dir, AuthorityFile))
	if err == nil {
		c.Roots, err = TrustedRoots(filepath.Join(dir, AuthorityFile))
	}
	if err == nil {
		_, err = c.Reload(func(Holder) error { return nil })
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a usable host folder from `wattshed credentials`: %w", dir, err)
	}
	return c, nil
}

// Reload loads the certificate and the built-in tokens that the folder holds now, and reports
// whether they have changed. After an error the old ones stay. The exception is an error from fits:
// the new tokens are then loaded all the same, since the old ones may have leaked.
func (c *Credentials) Reload(fits func(Holder) error) (changed bool, err error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(c.dir, certificateFile), filepath.Join(c.dir, keyFile))
	if err != nil {
		return false, err
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: c.authority}); err != nil {
		return false, err
	}
	holder := Holder{certificate.Leaf}
	if len(holder.Roles()) == 0 {
		return false, errors.New("its certificate carries no role; issue it again with `wattshed credentials --roles`")
	}
	var builtIn map[Hash]Scope
	hashes, err := os.ReadFile(filepath.Join(c.dir, tokenHashesFile))
	if err := cmp.Or(err, json.Unmarshal(hashes, &builtIn)); err != nil {
		return false, err
	}
	err = fits(holder)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.builtIn = builtIn
		return false, err
	}
	changed = c.certificate == nil || !c.certificate.Leaf.Equal(certificate.Leaf) || !maps.Equal(c.builtIn, builtIn)
	c.certificate, c.builtIn = &certificate, builtIn
	return changed, nil
}

func (c *Credentials) current() *tls.Certificate {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.certificate
}

// Vouches reports whether the cluster's authority has issued a certificate.
func (c *Credentials) Vouches(certificate *x509.Certificate) bool {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: c.authority, CurrentTime: certificate.NotBefore.Add(backdating)})
	return err == nil
}

// Holder returns this host's present certificate.
func (c *Credentials) Holder() Holder { return Holder{c.current().Leaf} }

// builtInGrant returns the grant of a built-in token, under a name that no
// other token can have. It is empty for any other hash.
func (c *Credentials) builtInGrant(hash Hash) Grant {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if scope := c.builtIn[hash]; scope != "" {
		return Grant{"built-in " + string(scope), Rights(scope)}
	}
	return Grant{}
}

// PeerTLS serves both ends of a connection between nodes. Each trusts the cluster's authority alone.
func (c *Credentials) PeerTLS() *tls.Config {
	config := c.ServerTLS()
	config.MinVersion = tls.VersionTLS13
	config.RootCAs, config.ClientCAs, config.ClientAuth = c.authority, c.authority, tls.RequireAndVerifyClientCert
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.current(), nil }
	return config
}

// ServerTLS is for HTTPS, where clients prove themselves with tokens.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current(), nil }}
}

// A Holder is a host, as its certificate describes it.
type Holder struct{ *x509.Certificate }

// Host is the first name that the certificate was issued for.
func (h Holder) Host() string { return h.Subject.CommonName }

// Roles are the jobs that the host may do.
func (h Holder) Roles() []string { return h.Subject.OrganizationalUnit }

// Allows returns an error unless the host has the role.
func (h Holder) Allows(role string) error {
	if !slices.Contains(h.Roles(), role) {
		return fmt.Errorf("the certificate of %s lacks the role %s; issue it with `wattshed credentials --roles`", h.Host(), role)
	}
	return nil
}

// Issued returns when the certificate was issued, in nanoseconds by the
// operator's clock.
func (h Holder) Issued() int64 { return h.SerialNumber.Int64() }

// TrustedRoots returns the system's authorities and those in the PEM file. With no file it returns
// nil, which crypto/tls takes to mean the system's alone.
func TrustedRoots(caFile string) (*x509.CertPool, error) {
	if caFile == "" {
		return nil, nil
	}
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	return roots, appendAuthorities(roots, caFile)
}

func appendAuthorities(pool *x509.CertPool, caFile string) error {
	text, err := os.ReadFile(caFile)
	if err != nil {
		return err
	}
	if !pool.AppendCertsFromPEM(text) {
		return fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return nil
}
