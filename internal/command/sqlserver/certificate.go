package sqlserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	ownCertFile, ownKeyFile = "server.crt", "server.key"
	// renewBefore is the least time for which the front's own certificate must be valid at a start.
	renewBefore = 180 * 24 * time.Hour
)

// serverTLS reads the certificate again for each connection, so that a renewal needs no restart. The last good one stays meanwhile.
func serverTLS(config *Config) (*tls.Config, error) {
	certFile, keyFile := config.CertFile, config.KeyFile
	if certFile == "" {
		certFile, keyFile = filepath.Join(config.Dir, ownCertFile), filepath.Join(config.Dir, ownKeyFile)
		if err := keepOwnCertificate(config, certFile, keyFile); err != nil {
			return nil, err
		}
	}
	var last atomic.Pointer[tls.Certificate]
	load := func() error {
		pair, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err == nil {
			last.Store(&pair)
		}
		return err
	}
	if err := load(); err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if err := load(); err != nil {
			config.Log.Warn("the certificate's files are unusable, so the old one stays", "error", err)
		}
		return last.Load(), nil
	}}, nil
}

// keepOwnCertificate signs a new one only if it must, since clients may trust the old one by its file.
func keepOwnCertificate(config *Config, certFile, keyFile string) error {
	names := []string{"localhost", "127.0.0.1", "::1"}
	machine, _ := os.Hostname()
	listened, _, _ := net.SplitHostPort(config.Listen)
	for _, name := range []string{machine, listened} {
		if auth.IsHost(name) && !net.ParseIP(name).IsUnspecified() && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	old, err := tls.LoadX509KeyPair(certFile, keyFile)
	lacks := func(name string) bool { return old.Leaf.VerifyHostname(name) != nil }
	if err == nil && time.Until(old.Leaf.NotAfter) > renewBefore && !slices.ContainsFunc(names, lacks) {
		return nil
	}
	certificate, key, err := auth.SelfSigned(names)
	if err != nil {
		return err
	}
	config.Log.Info("signed a new certificate, which clients can trust with sslrootcert", "file", certFile, "names", names)
	return errors.Join(disk.WriteFile(disk.OS(config.Dir), ownKeyFile, key), disk.WriteFile(disk.OS(config.Dir), ownCertFile, certificate))
}
