package bucket

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// InstanceRoleVariable, set to true, lets a process with no key ask its platform for one. That is
	// off by default, since it calls a metadata address, which outside such a platform hangs or may
	// belong to anyone.
	InstanceRoleVariable = "WATTSHED_S3_INSTANCE_ROLE"
	// TrialPrefix begins the names of the objects that Prove writes.
	TrialPrefix = "wattshed-trial/"

	keyRest = 250 * time.Millisecond
)

// restedChain caches a key for keyRest. A key from a file has no expiry, and neither has the lack
// of a key, so the library would otherwise read the files for each request.
type restedChain struct {
	credentials.Chain
	askedAt time.Time
}

func (c *restedChain) RetrieveWithCredContext(from *credentials.CredContext) (credentials.Value, error) {
	defer func() { c.askedAt = time.Now() }()
	return c.Chain.RetrieveWithCredContext(from)
}

func (c *restedChain) IsExpired() bool { return time.Since(c.askedAt) > keyRest && c.Chain.IsExpired() }

// keyChain asks again whenever its key has expired.
func keyChain() *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if os.Getenv(InstanceRoleVariable) == "true" {
		providers = append(providers, &credentials.IAM{Endpoint: os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")})
	}
	return credentials.New(&restedChain{Chain: credentials.Chain{Providers: providers}})
}

// withBundle adds the authorities of AWS_CA_BUNDLE to roots, where nil stands for the system's.
func withBundle(roots *x509.CertPool) (*x509.CertPool, error) {
	file := os.Getenv("AWS_CA_BUNDLE")
	if file == "" {
		return roots, nil
	}
	text, err := os.ReadFile(file)
	if err == nil && roots == nil {
		roots, err = x509.SystemCertPool()
	}
	if err != nil {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
	}
	roots = roots.Clone()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("AWS_CA_BUNDLE: %s holds no PEM certificate", file)
	}
	return roots, nil
}

// Refused reports whether the service has answered that the key does not allow a call.
func Refused(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusForbidden || answer.StatusCode == http.StatusUnauthorized
}

// MayBeFull reports whether Prove has failed at its write. Some services answer for a full bucket as for a bad key.
func MayBeFull(err error) bool {
	_, failed := errors.AsType[trialWriteError](err)
	return failed
}

type trialWriteError struct{ error }

func (e trialWriteError) Unwrap() error { return e.error }

// Prove writes, reads, lists and deletes a small object, whose name is the caller's alone. It gives ErrUnconditional unless PutNew keeps
// that object.
func (s *S3) Prove(caller string) error {
	name, text := TrialPrefix+caller, rand.Text()
	if err := s.Put(name, strings.NewReader(text), int64(len(text))); err != nil {
		return trialWriteError{err}
	}
	back, listed := make([]byte, len(text)), false
	err := s.ReadAt(name, back, 0)
	if err == nil {
		err = s.List(name, func(found string, _ int64) error {
			listed = listed || found == name
			return nil
		})
	}
	if err == nil && (!listed || string(back) != text) {
		err = s.describe("check", name, errors.New("an object that was just written is not listed, or reads back otherwise"))
	}
	if err == nil {
		if err = requireTaken(s, name, []byte(text)); err != nil && !errors.Is(err, ErrUnconditional) {
			err = trialWriteError{err}
		}
	}
	return errors.Join(err, s.discard(name))
}

// discard deletes the object of a trial, with its versions.
func (s *S3) discard(name string) error {
	if err := s.Delete(name); err != nil {
		return err
	}
	if s.versioning.Load() {
		_ = s.Purge(name, func(found string) bool { return found == name }) // the sweep reports versions that cannot go
	}
	return nil
}

// PutFirst is PutNew for a service that may ignore the condition. It puts the object a second time, and if that succeeds it deletes the
// object and returns ErrUnconditional.
func PutFirst(b Bucket, name string, data []byte) error {
	if err := b.PutNew(name, data); err != nil {
		return err
	}
	err := requireTaken(b, name, data)
	if errors.Is(err, ErrUnconditional) {
		return errors.Join(err, b.Delete(name))
	}
	return err
}

// requireTaken puts an object that is there once more, and returns ErrUnconditional if that succeeds.
func requireTaken(b Bucket, name string, data []byte) error {
	switch err := b.PutNew(name, data); {
	case err == nil:
		return ErrUnconditional
	case errors.Is(err, ErrExists):
		return nil
	default:
		return err
	}
}
