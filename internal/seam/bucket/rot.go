package bucket

import (
	"errors"

	"github.com/minio/minio-go/v7"
)

// MinIO finds bit rot only after it has sent the head of its answer, and can then only break off. A
// bad link, a proxy and a restart break answers off too, and must not be taken for damage. The
// difference is that they do not depend on which byte of which object was asked for.

const (
	// rotRounds makes it a chance of one in 16 million, at most, that answers cut at random look like rot.
	rotRounds = 12
	// maxOthers is how many other objects are tried for one that can be read.
	maxOthers = 16
)

var errEnough = errors.New("the listing has gone far enough")

// withholds reports whether every request for just one byte of an object is accepted and then broken off, while each like
// request for another object, made in turn with those, succeeds.
func (s *S3) withholds(ctx *transfer, name string, at int64) bool {
	withheld := func() bool { return errors.Is(s.readByte(ctx, name, at), errCut) }
	if !withheld() {
		return false
	}
	other := s.readableOther(ctx, name)
	if other == "" {
		return false
	}
	for range rotRounds {
		if !withheld() || s.readByte(ctx, other, 0) != nil {
			return false
		}
	}
	return true
}

// readableOther returns the name of another object whose first byte can be read, if it finds one.
func (s *S3) readableOther(ctx *transfer, suspect string) (name string) {
	tried := 0
	_ = s.list(minio.ListObjectsOptions{MaxKeys: maxOthers}, func(object minio.ObjectInfo) error {
		if object.Key != suspect && s.readByte(ctx, object.Key, 0) == nil {
			name = object.Key
		}
		if tried++; name != "" || tried == maxOthers {
			return errEnough
		}
		return nil
	})
	return name
}

func (s *S3) readByte(ctx *transfer, name string, at int64) error {
	_, err := s.readRange(ctx, name, make([]byte, 1), at)
	return err
}
