package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// The view file lets a node start while control is away. Safety does not rest on it, since an old view is
// never wrong, so it is written in the background and read only as far as it is whole. Each record is a
// checksum, a length, a version and an Update in JSON; the first holds a whole view.

const (
	viewFile = "view"
	// Version 2 reads as 1 does. It keeps the first release, which would misread the rest of the folder, from starting.
	viewFileVersion = 2
	recordHeader    = 8
	// maxRecords is how many updates are appended before the file is written anew.
	maxRecords = 256
	savePause  = time.Second
)

func loadView(fsys disk.FS) (*cluster.View, error) {
	view := cluster.EmptyView()
	file, err := fsys.Open(viewFile)
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return view, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
	if disk.Unreadable(err) {
		err = nil
	}
	for err == nil && len(data) > recordHeader {
		end := recordHeader + int(binary.LittleEndian.Uint32(data[4:]))
		if end <= recordHeader || end > len(data) || crc32.ChecksumIEEE(data[4:end]) != binary.LittleEndian.Uint32(data) {
			break
		}
		if version := data[recordHeader]; version < 1 || version > viewFileVersion {
			return nil, fmt.Errorf("the view file has version %d, which this program does not know", version)
		}
		var u cluster.Update
		if err = json.Unmarshal(data[recordHeader+1:end], &u); err == nil {
			view, err = view.With(&u)
		}
		data = data[end:]
	}
	return view, err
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
	buf := bytes.NewBuffer(append(make([]byte, recordHeader), viewFileVersion))
	if err := json.NewEncoder(buf).Encode(view.Since(w.saved)); err != nil {
		return err
	}
	record := buf.Bytes()
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-recordHeader))
	binary.LittleEndian.PutUint32(record, crc32.ChecksumIEEE(record[4:]))
	n, err := w.file.WriteAt(record, w.size)
	w.saved, w.size, w.records = view.Position(), w.size+int64(n), w.records+1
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
	// The first round writes the loaded view again, in this program's version.
	for saved := uint64(0); ; {
		view := a.Await(sched.Forever, func(v *cluster.View) bool { return v.Revision > saved })
		if err := w.save(a.FS, view); err != nil {
			a.Log.Warn("cannot store the view", "error", err)
			w.close()
			sched.Sleep(a.Runtime, savePause)
			continue
		}
		saved = view.Revision
	}
}
