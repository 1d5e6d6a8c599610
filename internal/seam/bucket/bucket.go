// Package bucket is the object storage that holds the cold tier.
package bucket

import (
	"bytes"
	"errors"
	"io"
)

// ErrNotFound means that the bucket answered, and has no such object.
var ErrNotFound = errors.New("no such object")

// ErrExists means that the bucket answered, and already has an object of that name.
var ErrExists = errors.New("the object exists already")

// A Bucket holds named, immutable objects. Its methods are safe for concurrent use, and each gives
// up after a bounded time. Names are paths of non-empty segments, and no name is a directory of another.
type Bucket interface {
	// Put stores size bytes from data, all or nothing, and returns once they are durable. After an
	// error the object may still appear, even later. Data that is not an io.ReaderAt and an io.Seeker
	// is held in memory whole.
	Put(name string, data io.Reader, size int64) error
	// PutNew is like Put, but gives ErrExists if there is such an object. Of calls that race, at most one stores its data. A
	// call whose first request lost its answer may get ErrExists for its own object, so only reading it shows who won.
	PutNew(name string, data []byte) error
	// ReadAt fills p from the offset. An object that ends too soon, or whose bytes the service has lost,
	// gives io.ErrUnexpectedEOF. A broken connection never does.
	ReadAt(name string, p []byte, off int64) error
	// Delete removes an object. Removing one that does not exist succeeds.
	Delete(name string) error
	// List visits the objects whose names start with prefix, in byte order, and stops at the first
	// error. The visitor may use the bucket.
	List(prefix string, visit func(name string, size int64) error) error
}

// Conditional is a Bucket whose service may be able to tie a deletion to another object.
type Conditional interface {
	// DeleteBeside is Delete, but such a service refuses it unless the object required exists when the request arrives.
	DeleteBeside(name, required string) error
	// BlankBeside is Blank, under the same condition.
	BlankBeside(name, required string) error
	// HonoursRequired reports whether the service has shown that it checks that condition.
	HonoursRequired() bool
}

// HonoursRequired uses that method of a bucket that has it.
func HonoursRequired(b Bucket) bool {
	conditional, ok := b.(Conditional)
	return ok && conditional.HonoursRequired()
}

// DeleteBeside uses that method of a bucket that has it, and otherwise Delete.
func DeleteBeside(b Bucket, name, required string) error {
	if conditional, ok := b.(Conditional); ok {
		return conditional.DeleteBeside(name, required)
	}
	return b.Delete(name)
}

// Blank replaces an object by an empty one. Unlike a deletion, that keeps a late PutNew from bringing its bytes back.
func Blank(b Bucket, name string) error { return b.Put(name, bytes.NewReader(nil), 0) }

// BlankBeside uses that method of a bucket that has it, and otherwise Blank.
func BlankBeside(b Bucket, name, required string) error {
	if conditional, ok := b.(Conditional); ok {
		return conditional.BlankBeside(name, required)
	}
	return Blank(b, name)
}

// Seeking is a Bucket that can begin a listing at any name.
type Seeking interface {
	// ListAfter is List for the names that sort after another.
	ListAfter(prefix, after string, visit func(name string, size int64) error) error
}

// ListAfter uses that method of a bucket that has it, and otherwise passes over the first names of a List.
func ListAfter(b Bucket, prefix, after string, visit func(name string, size int64) error) error {
	if seeking, ok := b.(Seeking); ok {
		return seeking.ListAfter(prefix, after, visit)
	}
	return b.List(prefix, func(name string, size int64) error {
		if name <= after {
			return nil
		}
		return visit(name, size)
	})
}

// Versioned is a Bucket that may keep what is deleted from it.
type Versioned interface {
	// KeepsVersions reports whether it has given a version to an object that this process put.
	KeepsVersions() bool
	// Purge removes for good the deleted objects whose names start with prefix, and that are chosen. It succeeds only if
	// no version of those is left, and its error says what keeps them.
	Purge(prefix string, chosen func(name string) bool) error
}
