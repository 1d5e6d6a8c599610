package hot

import (
	"io"
	"path"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/run"
)

// file is an open sealed file. Its holders can read it even after it has been removed.
type file struct {
	counted
	source disk.File
	name   string
	size   int64
	memory int64 // of its index
}

type blockFile struct {
	*file
	*block.Reader[point.Series]
}

type rosterFile struct {
	*file
	*run.Roster
}

type runFile struct {
	*file
	*run.Run
	roster *rosterFile
	sifting
	searchTime time.Duration // of Apply, since the run was last preloaded
}

// A disk reads about this many bytes in sequence in a microsecond.
const bytesPerMicrosecond = 1000

// noteSearch loads the whole run into the cache once Apply's searches in it have taken as long as that would. They wait for the
// disk one after another, and a replica that replays its log makes one for each late point, in runs that it has never read.
func (r *runFile) noteSearch(took time.Duration) {
	if r.searchTime += took; r.searchTime.Microseconds()*bytesPerMicrosecond > r.size+r.roster.size {
		r.searchTime = 0
		disk.Preload(r.source, r.size)
		disk.Preload(r.roster.source, r.roster.size)
	}
}

// opener opens files, and holds them until it is released.
type opener struct {
	cfg  *Config
	held []*file
}

func (o *opener) release() {
	for _, f := range o.held {
		f.release()
	}
}

type indexed interface{ Memory() int64 }

func openFile[R indexed](o *opener, name string, index func(io.ReaderAt, int64, string) (R, error)) (f *file, reader R, err error) {
	where := path.Join(o.cfg.Dir, name)
	source, err := disk.OpenSealed(o.cfg.FS, where)
	if err != nil {
		return nil, reader, err
	}
	disk.StopReadAhead(source)
	f = &file{source: source, name: name, counted: counted{free: func() { _ = source.Close() }}}
	f.retain()
	o.held = append(o.held, f)
	if f.size, err = source.Size(); err == nil {
		reader, err = index(source, f.size, where)
	}
	if err == nil {
		f.memory = reader.Memory()
	}
	return f, reader, err
}

func (o *opener) block(name string) (*blockFile, error) {
	f, reader, err := openFile(o, name, func(source io.ReaderAt, size int64, where string) (*block.Reader[point.Series], error) {
		return block.Open[point.Series](source, size, where, o.cfg.Shared.cache)
	})
	return &blockFile{f, reader}, err
}

func (o *opener) roster(name string) (*rosterFile, error) {
	f, reader, err := openFile(o, name, run.OpenRoster)
	return &rosterFile{f, reader}, err
}

func (o *opener) run(name string, roster *rosterFile) (*runFile, error) {
	f, reader, err := openFile(o, name, func(source io.ReaderAt, size int64, where string) (*run.Run, error) {
		return run.Open(source, size, where, roster.Roster, o.cfg.Fields)
	})
	return &runFile{file: f, Run: reader, roster: roster}, err
}

// bytes returns the size of a file, which is 0 for one that could not be opened.
func (f *file) bytes() int64 {
	if f == nil {
		return 0
	}
	return f.size
}
