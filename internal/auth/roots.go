package auth

import (
	"crypto/x509"
	"fmt"
	"os"
)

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
