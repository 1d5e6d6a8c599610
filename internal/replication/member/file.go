package member

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The view file lets a node start while control is away. Safety does not rest on it, since an old view is
// never wrong, so it is written in the background and read only as far as it is whole. Each record is a
// checksum, a length, a version and an Update in JSON; the first holds a whole view.

const (
	viewFile = "view"
	// All versions read alike. The number keeps earlier releases, which would misread the rest of the folder, from starting.
	viewFileVersion = 3
	recordHeader    = 8
	// maxRecords is how many updates are appended before the file is written anew.
	maxRecords = 256
	savePause  = time.Second
)

func readView(fsys disk.FS) (*cluster.View, error) {
	view := cluster.EmptyView()
	file, err := fsys.Open(viewFile)
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return view, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for offset := int64(0); ; {
		record, err := wholeRecord(file, offset)
		if record == nil {
			return view, err
		}
		u, err := readUpdate(bufio.NewReader(record))
		if disk.Unreadable(err) {
			return view, nil
		} else if err != nil {
			return nil, err
		}
		if view, err = view.With(u); err != nil {
			return nil, err
		}
		offset += recordHeader + record.Size()
	}
}

// wholeRecord returns what follows the header at an offset, or nil if that is cut short, damaged or unreadable.
func wholeRecord(file disk.File, offset int64) (*io.SectionReader, error) {
	var header [recordHeader]byte
	sum := crc32.NewIEEE()
	_, err := file.ReadAt(header[:], offset)
	length := int64(binary.LittleEndian.Uint32(header[4:]))
	if err == nil {
		_, err = io.CopyN(sum, io.NewSectionReader(file, offset+4, 4+length), 4+length)
	}
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !disk.Unreadable(err):
		return nil, err
	case err != nil || length == 0 || sum.Sum32() != binary.LittleEndian.Uint32(header[:]):
		return nil, nil
	}
	return io.NewSectionReader(file, offset+recordHeader, length), nil
}

func readUpdate(record *bufio.Reader) (u *cluster.Update, err error) {
	version, err := record.ReadByte()
	if err != nil {
		return nil, err
	}
	if version < 1 || version > viewFileVersion {
		return nil, fmt.Errorf("the view file has version %d, which this program does not know", version)
	}
	u = new(cluster.Update)
	schemes, err := timeline.ReadJSON(record, u)
	u.Schemes = schemes
	return u, err
}

// viewWriter appends to the view file.
type viewWriter struct {
	file    disk.File
	saved   cluster.Position
	size    int64
	records int
}

func (w *viewWriter) save(fsys disk.FS, view *cluster.View) (err error) {
	// A new incarnation need not continue the horizon that was stored.
	if w.file != nil && w.records < maxRecords && w.saved.Incarnation == view.Incarnation {
		return w.append(view)
	}
	w.close()
	w.file, err = fsys.Create(viewFile + ".new")
	if err != nil {
		return err
	}
	if err := w.append(view); err != nil {
		return err
	}
	return errors.Join(fsys.Rename(viewFile+".new", viewFile), fsys.SyncDir("."))
}

func (w *viewWriter) append(view *cluster.View) error {
	u := view.Since(w.saved)
	if w.records == 0 {
		u.Bequests = view.Bequests
	}
	schemes := u.Schemes
	u.Schemes = nil
	// The checksum starts with the text's length, and the text may be too long to hold in memory. So
	// it is encoded twice.
	length := timeline.JSONBytes(u, schemes)
	head := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(1+length)), viewFileVersion)
	sum := crc32.NewIEEE()
	_, _ = sum.Write(head[4:])
	if err := timeline.WriteJSON(io.MultiWriter(sum, io.NewOffsetWriter(w.file, w.size+int64(len(head)))), u, schemes); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(head, sum.Sum32())
	_, err := w.file.WriteAt(head, w.size)
	w.saved, w.size, w.records = view.Position(), w.size+int64(len(head)+length), w.records+1
	return errors.Join(err, w.file.Sync())
}

func (w *viewWriter) close() {
	if w.file != nil {
		_ = w.file.Close()
	}
	*w = viewWriter{}
}

func (a *Agent) saveLoop() {
	var w viewWriter
	tidied := readBequests(a.FS) == nil
	// The first round writes the loaded view again, in this program's version.
	for {
		view := a.Await(sched.Forever, func(v *cluster.View) bool { return v.Revision > a.saved.Load() })
		if err := w.save(a.FS, view); err != nil {
			a.Log.Warn("cannot store the view", "error", err)
			w.close()
			sched.Sleep(a.Runtime, savePause)
			continue
		}
		a.saved.Store(view.Revision)
		if !tidied && a.Following() {
			_, tidied = a.FS.Remove(bequestsFile), true // The view file has whatever of it is still wanted.
		}
	}
}
