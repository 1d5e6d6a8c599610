package api

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// CSV has no end of its own. In HTTP/1.0, which nginx speaks to its upstream by default, an answer of unknown length ends when its
// connection does, and such a hop may lie between two proxies, where no request shows it. Only a length passes through them all.
// So a table with no end_mark is made whole in a file first.

// needsLength reports whether a table with no end_mark is made whole first. Parquet shows a cut by its missing footer, but in HTTP/1.0
// a download of one would not fail, and the headers of the feed and of figures depend on all their rows.
func (f *readForm) needsLength(answer *query.Answer) bool {
	return f.format == "csv" || f.unframed || answer.IsFeed() || answer.Figures != nil
}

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
	const rule, remedy = "a table with no end_mark must be whole before it is sent", "give end_mark, use `wattshed export`, or ask for less"
	s.size += int64(len(p))
	switch all := spooled.Add(int64(len(p))); {
	case s.size > maxSpooled:
		return rpc.Errorf(rpc.Invalid, "%s, and this one is over %d MiB; %s", rule, maxSpooled>>20, remedy)
	case all > maxSpooled:
		return rpc.Errorf(rpc.Overloaded, "%s, and this node keeps at most %d MiB of those; %s", rule, maxSpooled>>20, remedy)
	}
	// A store on the same disk refuses points once that is down to its reserve.
	if free, total, err := s.space(); err == nil && free-int64(len(p)) < 2*(cluster.Usage{DiskTotal: total}).Reserve() {
		return rpc.Errorf(rpc.Overloaded, "%s, and this node's disk has no room to spare for it; %s", rule, remedy)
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
		return rpc.Errorf(rpc.Unavailable, "%s, and this node cannot keep it: %v; %s", rule, err, remedy)
	}
	return nil
}

func (s *spool) close() {
	spooled.Add(-s.size)
	if s.file != nil {
		s.file.Close()
	}
}
