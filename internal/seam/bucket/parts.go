package bucket

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// One cold-store's link and disk would bound a large cluster. So it can keep the stripes of files, which are nearly all the bytes, on
// further processes, its parts. It keeps all other objects itself, so that the records which must agree are on one disk.
// It passes on any request for a stripe, and names its parts in each answer. This client then calls them directly.

const (
	// PartsHeader lists a cold-store's Parts.
	PartsHeader = "X-Wattshed-Parts"
	// OutageHeader says why a cold-store cannot reach one of its parts, if that is so.
	OutageHeader = "X-Wattshed-Outage"
	// PartHeader has a part's id: in a request the one that is meant, and in an answer the one that was reached.
	PartHeader = "X-Wattshed-Part"
)

// A Part is a process that keeps a share of a cold-store's stripes.
type Part struct {
	Address string // HOST:PORT
	// ID belongs to its folder, so that another folder at that address cannot pass for one whose objects are gone.
	ID string
}

// Parts are in the order that decides which one has a key.
type Parts []Part

var stripeSuffix = regexp.MustCompile(`\.(sum|raw|block)\.\d{6}$`)

// InRecords reports whether a key, or every key with a prefix, is among the cluster's own records. Those are never on a part.
func InRecords(key string) bool { return strings.Contains("/"+key, "/wattshed-") }

// Holder returns the part that has a key, unless the cold-store itself does.
func (parts Parts) Holder(key string) (_ Part, found bool) {
	if len(parts) == 0 || InRecords(key) || !stripeSuffix.MatchString(key) {
		return Part{}, false
	}
	sum := sha256.Sum256([]byte(key))
	return parts[binary.BigEndian.Uint64(sum[:])%uint64(len(parts))], true
}

// String returns the value of PartsHeader.
func (parts Parts) String() string {
	var words []string
	for _, part := range parts {
		words = append(words, part.ID+"@"+part.Address)
	}
	return strings.Join(words, " ")
}

func parseParts(header string) (parts Parts) {
	for word := range strings.FieldsSeq(header) {
		id, address, _ := strings.Cut(word, "@")
		parts = append(parts, Part{Address: address, ID: id})
	}
	return parts
}

// Direct turns a request to this part. Its Host stays, since the signature covers that.
func (p Part) Direct(r *http.Request) {
	r.URL.Host = p.Address
	r.Header.Set(PartHeader, p.ID)
}

// PartsTransport returns the transport with which a cold-store calls its parts. HTTPS trusts roots, and whom vet lets pass.
func PartsTransport(roots *x509.CertPool, vet Vet) http.RoundTripper {
	return vetted{newTransport(roots), vet}
}

// Spread is a Bucket whose service can answer while some of its objects are out of reach.
type Spread interface {
	// Outage returns why some are, or nil. It may ask the service.
	Outage() error
}

// Outage uses that method of a bucket that has it.
func Outage(b Bucket) error {
	if spread, ok := b.(Spread); ok {
		return spread.Outage()
	}
	return nil
}

// Outage implements Spread.
func (s *S3) Outage() error {
	if cause := s.parts.outage.Load(); cause != nil && *cause != "" {
		return fmt.Errorf("a part of the cold store is out of reach: %s", *cause)
	}
	parts := s.parts.known.Load()
	if parts == nil {
		return nil
	}
	// Only a read shows that this process reaches a part, and that the part takes its key and has its disk.
	return sched.Parallel(sched.Real{}, len(*parts), len(*parts), func(i int) error {
		part := (*parts)[i]
		if err := s.ReadAt(parts.absentOn(part, s.folder), make([]byte, 1), 0); err != nil && !errors.Is(err, ErrNotFound) {
			return fmt.Errorf("the cold store's part at %s fails: %w", part.Address, err)
		}
		return nil
	})
}

// absentOn returns a name in a folder that no object has, and that a part would keep. That is any, if no part keeps the folder's objects.
func (parts Parts) absentOn(part Part, folder string) string {
	for i := 0; ; i++ {
		name := fmt.Sprintf("probe.sum.%06d", i)
		if holder, found := parts.Holder(folder + name); !found || holder == part {
			return name
		}
	}
}

// withParts sends a request for a stripe to the part that has it, once the cold-store has named its parts.
type withParts struct {
	http.RoundTripper
	bucket string
	named  atomic.Pointer[Parts] // nil again after a call to one has failed
	known  atomic.Pointer[Parts]
	outage atomic.Pointer[string]
}

func (w *withParts) RoundTrip(r *http.Request) (*http.Response, error) {
	key, isObject := strings.CutPrefix(r.URL.Path, "/"+w.bucket+"/")
	// Only the cold-store itself has the object that a request may require.
	if parts := w.named.Load(); parts != nil && isObject && r.Header.Get(RequiredHeader) == "" {
		if part, found := parts.Holder(key); found {
			return w.callPart(r, part)
		}
	}
	answer, err := w.RoundTripper.RoundTrip(r)
	if err == nil {
		parts := parseParts(answer.Header.Get(PartsHeader))
		w.named.Store(&parts)
		w.known.Store(&parts)
		w.outage.Store(new(answer.Header.Get(OutageHeader)))
	}
	return answer, err
}

// callPart forgets the parts if that one is not there. The next attempt then asks the cold-store, which may know a new address.
func (w *withParts) callPart(r *http.Request, part Part) (*http.Response, error) {
	direct := r.Clone(r.Context())
	if direct.Host == "" {
		direct.Host = r.URL.Host
	}
	part.Direct(direct)
	answer, err := w.RoundTripper.RoundTrip(direct)
	if err == nil {
		answer, err = part.Vouch(answer)
	}
	if err != nil && r.Context().Err() == nil {
		w.named.Store(nil)
	}
	return answer, err
}

// Vouch returns an answer only if this part gave it. Whatever else has its address could call its objects missing.
func (p Part) Vouch(answer *http.Response) (*http.Response, error) {
	if answer.Header.Get(PartHeader) == p.ID {
		return answer, nil
	}
	answer.Body.Close()
	return nil, p.Absence()
}

// Absence is the error for something else that answers at the part's address.
func (p Part) Absence() error {
	return fmt.Errorf("%s does not serve the cold store's part %s; start that part on its own folder", p.Address, p.ID)
}
