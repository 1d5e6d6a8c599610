package transfer

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Holder is a replica whose files a Server gives out.
type Holder interface {
	Dir() string
	// Check reads a whole file, and has it repaired if it should be there and is damaged or missing.
	Check(name string)
	// Damage starts the repair of the file that err blames.
	Damage(err error) bool
}

// Server answers the calls of Peers for all the replicas of one node.
type Server struct {
	Name    string // of the node
	Runtime sched.Runtime
	FS      disk.FS
	Pace    *Pace
	// Holder returns the replica that shares a group with a caller, or the error to answer with.
	Holder func(Caller) (Holder, error)

	pins pins
	// turn is held by the chunk that is next on the link. The others book no time yet, so a cut of the rate takes effect at once.
	turn *sched.Semaphore
	once sync.Once
}

// Serve handles rpc.KindFile.
func (s *Server) Serve(req *rpc.Request) {
	s.Runtime.Go(func() {
		var request chunkRequest
		if err := json.Unmarshal(req.Body, &request); err != nil || request.Name != path.Base(request.Name) {
			req.Reply(nil, rpc.Errorf(rpc.Invalid, "a request for a file is malformed"))
			return
		}
		var held time.Duration
		chunk, err := s.answer(request)
		if len(chunk) == ChunkBytes {
			held = s.Pace.hold(request.Urgent)
			held = min(held+s.awaitLink(), Timeout)
		}
		req.Reply(binary.LittleEndian.AppendUint16(chunk, uint16(held.Milliseconds())), err)
	})
}

// awaitLink waits until the link has room for a chunk, or its caller would soon give up, and returns how long that took.
func (s *Server) awaitLink() time.Duration {
	s.once.Do(func() { s.turn = sched.NewSemaphore(s.Runtime, 1) })
	began := s.Runtime.Elapsed()
	if s.turn.Acquire(1, Timeout/2) {
		defer s.turn.Release(1)
		if wait := s.Pace.Uplink.bookChunk(s.Runtime.Elapsed()); wait > queueLimit/4 {
			sched.Sleep(s.Runtime, wait)
		}
	}
	return s.Runtime.Elapsed() - began
}

func (s *Server) answer(req chunkRequest) ([]byte, error) {
	holder, err := s.Holder(req.Caller)
	if err != nil {
		return nil, err
	}
	if req.Check {
		holder.Check(req.Name)
		return nil, nil
	}
	chunk, err := s.read(holder, req)
	if disk.Unreadable(err) {
		holder.Damage(&disk.CorruptError{Path: path.Join(holder.Dir(), req.Name), Offset: req.Offset, Reason: err.Error()})
	}
	return chunk, err
}

func (s *Server) read(holder Holder, req chunkRequest) ([]byte, error) {
	if pinned := s.pins.file(req.Caller, req.Name); pinned != nil {
		return chunkOf(pinned, req.Offset)
	}
	file, err := s.FS.Open(path.Join(holder.Dir(), req.Name))
	if errors.Is(err, fs.ErrNotExist) {
		holder.Check(req.Name)
		return nil, rpc.Errorf(rpc.NotFound, "%s has no file %s", s.Name, req.Name)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return chunkOf(file, req.Offset)
}

func chunkOf(file disk.File, offset int64) ([]byte, error) {
	disk.StopReadAhead(file) // the next chunk may be asked of another source
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	length := max(0, min(ChunkBytes, size-offset))
	chunk := make([]byte, length, length+holdBytes)
	if _, err := file.ReadAt(chunk, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return chunk, nil
}
