package coldstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// An object that is sought on the wrong process would pass for lost. So a folder records for good whether it is a part, or which
// parts it has, and refuses to be served in any other way.

const (
	// partFile has the id of a folder that is a part, and partsFile the ids of a folder's parts, one a line.
	partFile, partsFile = ".part", ".parts"
	// A part is greeted again after greetAgain, and has greetTimeout to answer.
	greetAgain, greetTimeout = time.Second, 4 * time.Second
)

// ids returns those in partFile or partsFile, or none if there is no such file.
func (d *directory) ids(name string) ([]string, error) {
	text, err := d.root.ReadFile(name)
	if isMissing(err) {
		return nil, nil
	}
	ids := strings.Fields(string(text))
	if err == nil && len(ids) == 0 {
		err = fmt.Errorf("%s in %s is empty", name, d.root.Name())
	}
	return ids, err
}

// record writes ids, if the folder is new. Objects that it had would be in the wrong place.
func (d *directory) record(name string, draw func() ([]string, error)) ([]string, error) {
	entries, err := fs.ReadDir(d.root.FS(), ".")
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return s3utils.CheckValidBucketNameStrict(e.Name()) == nil }) {
		return nil, errors.New("this folder has buckets already; --part and --parts need a new one")
	}
	ids, err := draw()
	if err != nil {
		return nil, err
	}
	return ids, d.put(name, strings.NewReader(strings.Join(ids, "\n")+"\n"), true)
}

// settleLayout holds the folder's record against the Config, and makes one at the first start.
func (s *Server) settleLayout(ctx context.Context) error {
	own, ownErr := s.dir.ids(partFile)
	others, err := s.dir.ids(partsFile)
	if err = errors.Join(ownErr, err); err != nil {
		return err
	}
	addresses := s.config.Parts
	switch {
	case own != nil && !s.config.IsPart:
		return errors.New("this folder is a part of a cold store; start it with --part")
	case others != nil && len(others) != len(addresses):
		return fmt.Errorf("this folder's cold store has %d parts; list them all in --parts, in their first order", len(others))
	case own == nil && s.config.IsPart:
		own, err = s.dir.record(partFile, func() ([]string, error) { return []string{rand.Text()}, nil })
	case others == nil && len(addresses) > 0:
		others, err = s.dir.record(partsFile, func() ([]string, error) { return s.greetParts(ctx) })
	}
	if err != nil {
		return err
	}
	if own != nil {
		s.partID = own[0]
	}
	for i, id := range others {
		s.parts = append(s.parts, bucket.Part{Address: addresses[i], ID: id})
	}
	return nil
}

// greetParts waits until each part has told its id.
func (s *Server) greetParts(ctx context.Context) (ids []string, _ error) {
	for _, address := range s.config.Parts {
		id, err := s.greet(ctx, address)
		for err != nil {
			s.config.Log.Warn("waiting for a part", "address", address, "error", err)
			select {
			case <-ctx.Done():
				return nil, err
			case <-time.After(greetAgain):
			}
			id, err = s.greet(ctx, address)
		}
		switch {
		case id == "":
			return nil, fmt.Errorf("%s is no part; start it with `wattshed cold-store --part`", address)
		case slices.Contains(ids, id):
			return nil, fmt.Errorf("%s is a part that --parts has listed before", address)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (s *Server) greet(ctx context.Context, address string) (id string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodHead, s.config.PartsScheme+"://"+address+"/part", nil)
	if err != nil {
		return "", err
	}
	answer, err := s.config.PartsTransport.RoundTrip(r)
	if err != nil {
		return "", err
	}
	return answer.Header.Get(bucket.PartHeader), answer.Body.Close()
}
