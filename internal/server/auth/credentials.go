package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// The files of the operator's folder and of each host's. Both hold AuthorityFile and ColdKeyFile.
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
	certificate tls.Certificate
	authority   *x509.CertPool
	builtIn     map[Hash]Scope
	// Roots holds the cluster's authority and the system's, for reaching the cold store.
	Roots *x509.CertPool
}

// Load reads a host's folder, as Issue wrote it. It refuses a certificate that peers would refuse.
func Load(dir string) (*Credentials, error) {
	c := &Credentials{authority: x509.NewCertPool()}
	if err := c.load(dir); err != nil {
		return nil, fmt.Errorf("%s is not a usable host folder from `wattshed credentials`: %w", dir, err)
	}
	return c, nil
}

func (c *Credentials) load(dir string) (err error) {
	if c.certificate, err = tls.LoadX509KeyPair(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile)); err != nil {
		return err
	}
	if err := appendAuthorities(c.authority, filepath.Join(dir, AuthorityFile)); err != nil {
		return err
	}
	if c.Roots, err = TrustedRoots(filepath.Join(dir, AuthorityFile)); err != nil {
		return err
	}
	if _, err := c.certificate.Leaf.Verify(x509.VerifyOptions{Roots: c.authority}); err != nil {
		return err
	}
	hashes, err := os.ReadFile(filepath.Join(dir, tokenHashesFile))
	if err != nil {
		return err
	}
	return json.Unmarshal(hashes, &c.builtIn)
}

// PeerTLS serves both ends of a connection between nodes. Each trusts the cluster's authority alone.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.authority,
		ClientCAs:    c.authority,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// ServerTLS is for HTTPS, where clients prove themselves with tokens.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{c.certificate}}
}

// Covers returns an error if a peer that dials the host would refuse this certificate.
func (c *Credentials) Covers(host string) error { return c.certificate.Leaf.VerifyHostname(host) }

// Expiry is when peers start to refuse this certificate.
func (c *Credentials) Expiry() time.Time { return c.certificate.Leaf.NotAfter }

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
