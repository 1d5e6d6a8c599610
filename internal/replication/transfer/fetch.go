// Package transfer copies sealed files into a node's folders, and serves them to its peers. It works outside Raft.
//
// A sealed file is named by its content. So any Source that has the name will do, every copy can be checked, and a copy of many
// files can be resumed from another source or for a newer checkpoint, taking only the files that are still lacking.
package transfer

import (
	"fmt"
	"io"
	"path"
	"syscall"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A Source has copies of sealed files: a Peer, or a bucket as cold.Download.
type Source interface {
	// Send writes all of a file to w, at a pace that leaves room for live writes. Before each write it calls proceed with the
	// number of bytes, and returns that call's error if there is one. It fails with the code rpc.NotFound if it knows that it
	// has no such file.
	Send(w io.Writer, name string, proceed func(bytes int) error) error
	// Reject is told that what Send wrote does not match the hash in the name, and returns the error to report.
	Reject(name string) error
}

// ErrNoRoom ends a copy that would take more of the disk than its Terms allow.
var ErrNoRoom = fmt.Errorf("the disk has no room for the copy: %w", syscall.ENOSPC)

// Terms say when a copy is given up.
type Terms struct {
	// Stopped is asked before each write, and ends the copy with any error that it returns. It may be nil.
	Stopped func() error
	// KeepFree is the share of the disk's reserve that has to stay free. A copy that is smaller in all
	// than that share is exempt.
	KeepFree float64

	taken int64 // the bytes of the copy's earlier files
}

func (t Terms) stopped() error {
	if t.Stopped == nil {
		return nil
	}
	return t.Stopped()
}

// Fetcher copies files into one folder. Fetches that run at the same time must be for files with distinct labels.
type Fetcher struct {
	FS  disk.FS
	Dir string
	// Fits reports whether the disk can take some more bytes of a copy whose size so far is whole, as
	// Terms.KeepFree describes.
	Fits func(bytes int, keepFree float64, whole int64) bool
}

// Fetch copies a file from the first of some sources that has it whole, in place of any file of that name. The file is durable
// when Fetch returns nil. Otherwise nothing of the attempt is left, and the error is the last source's, or the one that stopped the copy.
func (f Fetcher) Fetch(name string, terms Terms, sources ...Source) error {
	err := rpc.Errorf(rpc.NotFound, "there is no source for %s", name)
	for i, source := range sources {
		if i > 0 {
			if err := terms.stopped(); err != nil {
				return err
			}
		}
		if err = f.fetchFrom(source, name, terms); err == nil {
			break
		}
	}
	return err
}

func (f Fetcher) fetchFrom(source Source, name string, terms Terms) error {
	w, err := disk.CreateSealed(f.FS, f.Dir, disk.LabelOf(name))
	if err != nil {
		return err
	}
	err = source.Send(w, name, func(bytes int) error {
		if err := terms.stopped(); err != nil {
			return err
		}
		if terms.taken += int64(bytes); !f.Fits(bytes, terms.KeepFree, terms.taken) {
			return ErrNoRoom
		}
		return nil
	})
	if err != nil {
		w.Abandon()
		return err
	}
	got, err := w.Seal()
	if err == nil && got != name {
		_ = f.FS.Remove(path.Join(f.Dir, got)) // if this fails, the next opening removes it, since no checkpoint names it
		return source.Reject(name)
	}
	return err
}
