package bucket

import (
	"errors"

	"github.com/minio/minio-go/v7"
)

// MinIO finds bit rot only after it has sent the head of its answer, and can then do nothing but break off. A bad link, a proxy and a
// restart break answers off too, and must not pass for damage. But they do not care which byte of which object was asked for.

const (
	// rotRounds makes it a chance of one in 16 million, at most, that answers cut at random look like rot.
	rotRounds = 12
	// maxWitnesses is how many other objects are tried for one that can be read.
	maxWitnesses = 16
)

var errEnough = errors.New("the listing has gone far enough")

// withholds reports whether every request for just one byte of an object is accepted and then broken off, while each like
// request for another object, made in turn with those, succeeds.
func (s *S3) withholds(ctx *transfer, name string, at int64) bool {
	withheld := func() bool { return errors.Is(s.readByte(ctx, name, at), errCut) }
	if !withheld() {
		return false
	}
	witness := s.witness(ctx, name)
	if witness == "" {
		return false
	}
	for range rotRounds {
		if !withheld() || s.readByte(ctx, witness, 0) != nil {
			return false
		}
	}
	return true
}

// witness returns the name of another object whose first byte can be read, if it finds one.
func (s *S3) witness(ctx *transfer, suspect string) (name string) {
	tried := 0
	_ = s.list(minio.ListObjectsOptions{MaxKeys: maxWitnesses}, func(object minio.ObjectInfo) error {
		if object.Key != suspect && s.readByte(ctx, object.Key, 0) == nil {
			name = object.Key
		}
		if tried++; name != "" || tried == maxWitnesses {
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
