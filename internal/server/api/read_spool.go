package api

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// In HTTP/1.0, which nginx speaks to its upstream by default, an answer of unknown length ends when its connection
// does, and no way of ending that passes through every proxy as a failure. So a table is made whole in a file first.

// maxSpooled bounds all the files of a process together.
const maxSpooled = 1 << 30

var spooled atomic.Int64

type spoolDirKey struct{}

// WithSpoolDir says where the requests under a context keep such files. A container may have no other place to write.
func WithSpoolDir(ctx context.Context, dir string) context.Context {
	return context.WithValue(ctx, spoolDirKey{}, dir)
}

func newSpool(ctx context.Context) spool {
	dir, _ := ctx.Value(spoolDirKey{}).(string)
	return spool{dir: dir, space: disk.OS(cmp.Or(dir, os.TempDir())).Space}
}

// A spool is a temporary file that has no name. It is made by the first write.
type spool struct {
	dir   string                                // or "" for the system's temporary folder
	space func() (free, total int64, err error) // of its disk
	file  *os.File
	size  int64
}

func (s *spool) write(p []byte) (err error) {
	const remedy = "ask in HTTP/1.1 (in nginx, set proxy_http_version 1.1), or for less"
	s.size += int64(len(p))
	if spooled.Add(int64(len(p))) > maxSpooled {
		return rpc.Errorf(rpc.Overloaded, "in HTTP/1.0 a table must be whole before it is sent, and this node keeps at most %d MiB of those; %s", maxSpooled>>20, remedy)
	}
	// A store on the same disk refuses points once that is down to its reserve.
	if free, total, err := s.space(); err == nil && free-int64(len(p)) < 2*(cluster.Usage{DiskTotal: total}).Reserve() {
		return rpc.Errorf(rpc.Overloaded, "in HTTP/1.0 a table must be whole before it is sent, and this node's disk has no room to spare for it; %s", remedy)
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "wattshed-answer"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		_, err = s.file.Write(p)
	}
	if err != nil {
		return rpc.Errorf(rpc.Unavailable, "in HTTP/1.0 a table must be whole before it is sent, and this node cannot keep it: %v; %s", err, remedy)
	}
	return nil
}

func (s *spool) close() {
	spooled.Add(-s.size)
	if s.file != nil {
		s.file.Close()
	}
}
