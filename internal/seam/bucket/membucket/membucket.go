// Package membucket is a bucket in memory, for tests and the simulator.
package membucket

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// Bucket implements bucket.Bucket. It holds no lock while it calls its caller's reader or visitor.
type Bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// New returns an empty bucket.
func New() *Bucket {
	return &Bucket{objects: make(map[string][]byte)}
}

// Put stores a copy of the data.
func (b *Bucket) Put(name string, data io.Reader, size int64) error {
	object := make([]byte, size)
	if _, err := io.ReadFull(data, object); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects[name] = object
	return nil
}

// ReadAt fills p from the offset.
func (b *Bucket) ReadAt(name string, p []byte, off int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	object, ok := b.objects[name]
	if !ok {
		return fmt.Errorf("read %s: %w", name, bucket.ErrNotFound)
	}
	if off < 0 || off > int64(len(object)-len(p)) {
		return fmt.Errorf("read %s: %w", name, io.ErrUnexpectedEOF)
	}
	copy(p, object[off:])
	return nil
}

// Delete removes an object.
func (b *Bucket) Delete(name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, name)
	return nil
}

// List visits the objects that the bucket held when it was called.
func (b *Bucket) List(prefix string, visit func(name string, size int64) error) error {
	b.mu.Lock()
	objects := maps.Clone(b.objects)
	b.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(objects)) {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if err := visit(name, int64(len(objects[name]))); err != nil {
			return err
		}
	}
	return nil
}

// PutNew stores a copy of the data, unless the name is taken.
func (b *Bucket) PutNew(name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, taken := b.objects[name]; taken {
		return fmt.Errorf("put %s: %w", name, bucket.ErrExists)
	}
	b.objects[name] = slices.Clone(data)
	return nil
}
