package durable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const (
	// LogDir holds the write-ahead log that a node's replicas share.
	LogDir = "wal"
	// GroupsDir holds a folder of sealed files for each replica.
	GroupsDir = "groups"

	// StateLabel is the label of the file that holds a checkpoint's state.
	StateLabel = "state"
	// ListLabel is the label of the file that repeats a Replica beside the files that it names, in case the log is lost.
	ListLabel = "state.live"
	// StrayPrefix starts the name of a file or folder that is being removed.
	StrayPrefix = "stray-"
)

// GroupDir returns the folder of the node's replica of a group.
func GroupDir(group timeline.GroupID) string { return fmt.Sprint(GroupsDir, "/", group) }

// Groups returns the groups that have a folder.
func Groups(fs disk.FS) (groups []timeline.GroupID, err error) {
	names, err := fs.List(GroupsDir)
	for _, name := range names {
		if id, notGroup := strconv.ParseUint(name, 10, 32); notGroup == nil {
			groups = append(groups, timeline.GroupID(id))
		}
	}
	return groups, err
}

// ReadList returns the newest record that a group's folder has in a list file.
func ReadList(fs disk.FS, group timeline.GroupID) (r Replica, ok bool) {
	lists, _ := ReadLabelled[Replica](fs, GroupDir(group), ListLabel)
	if len(lists) == 0 {
		return r, false
	}
	return slices.MaxFunc(lists, func(a, b Replica) int { return cmp.Compare(a.Checkpoint.Index, b.Checkpoint.Index) }), true
}

// NewerList returns the record in the replica's list file, if that has a later checkpoint than r. A list is written only
// after its note, so the log that r came from has then lost more than a torn write.
func (r Replica) NewerList(fs disk.FS) (listed Replica, ok bool) {
	listed, ok = ReadList(fs, r.Group)
	return listed, ok && listed.ID == r.ID && listed.Checkpoint.Index > r.Checkpoint.Index
}

// WriteSealed makes a sealed file, and returns its name.
func WriteSealed(fs disk.FS, dir, label string, data []byte) (name string, err error) {
	w, err := disk.CreateSealed(fs, dir, label)
	if err != nil {
		return "", err
	}
	_, _ = w.Write(data) // Seal reports the error
	return w.Seal()
}

// ReadLabelled decodes the sealed files with a label, whose content came from Encode. It returns those that it can read.
func ReadLabelled[T any](fs disk.FS, dir, label string) (values []T, err error) {
	names, err := fs.List(dir)
	for _, name := range names {
		if disk.LabelOf(name) != label {
			continue
		}
		var data bytes.Buffer
		var value T
		failure := disk.ReadSealed(fs, path.Join(dir, name), &data)
		if failure == nil {
			failure = decode(name, data.Bytes(), &value)
		}
		if err = errors.Join(err, failure); failure == nil {
			values = append(values, value)
		}
	}
	return values, err
}

// RequireFiles fails unless a folder has all the files of the checkpoint. Its other files must then be kept, since they
// may hold the only copy of the missing one's points.
func (cp Checkpoint) RequireFiles(fs disk.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range cp.Files {
		if _, found := slices.BinarySearch(names, name); !found && err == nil {
			return &disk.CorruptError{Path: path.Join(dir, name), Reason: "the file is missing"}
		}
	}
	return err
}

// ReadState returns the machine's state from a folder that has the checkpoint's files. It is nil for a new machine.
func (cp Checkpoint) ReadState(fs disk.FS, dir string) ([]byte, error) {
	if cp.State == "" {
		return nil, nil
	}
	var state bytes.Buffer
	err := disk.ReadSealed(fs, path.Join(dir, cp.State), &state)
	return state.Bytes(), err
}

// SizeOf adds up the sizes of those of some files that it can open.
func SizeOf(fs disk.FS, dir string, names []string) (total int64) {
	for _, name := range names {
		if file, err := fs.Open(path.Join(dir, name)); err == nil {
			size, _ := file.Size()
			total, _ = total+size, file.Close()
		}
	}
	return total
}

// IsDamage reports whether an error blames the content of a file.
func IsDamage(err error) bool {
	_, damaged := errors.AsType[*disk.CorruptError](err)
	return damaged
}
