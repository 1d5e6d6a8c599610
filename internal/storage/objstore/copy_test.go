package objstore

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAFileIsCopiedWholeOrLacksItsLastObject(t *testing.T) {
	l, proceed := &Labour{Store: New(sched.Real{}, membucket.New())}, func() error { return nil }
	data := make([]byte, (copiesAtOnce+2)*StripeBytes+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	file := func(name string) File { return File{Name: name, Size: int64(len(data))} }
	var got bytes.Buffer
	err := errors.Join(
		l.PutFile(file("original"), proceed, func(w io.Writer) error { _, err := w.Write(data); return err }),
		l.copyObjects(l.Bucket, file("original"), file("copy"), proceed),
		file("copy").CopyTo(&got, l.Bucket),
		l.Bucket.Delete(file("original").Stripe(copiesAtOnce+1)),
	)
	if err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("the copy differs, with %v", err)
	}
	err = l.copyObjects(l.Bucket, file("original"), file("short"), proceed)
	if last, _ := Has(l.Bucket, file("short").Stripe(copiesAtOnce+2)); last || !errors.Is(err, ErrDamaged) {
		t.Errorf("copying a file with a hole gave %v, and put its last object: %t", err, last)
	}
}
