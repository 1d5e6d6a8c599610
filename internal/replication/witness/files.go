package witness

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// The states are written whole, to each of two files in turn. So a change takes one sync, and a write that a power cut tears
// leaves the other file. A file is a checksum, a length and that many bytes of an image in JSON. Any bytes after those are stale.

const (
	fileVersion = 1
	headerBytes = 8
	// growth is the step by which a file grows, so that most changes need no new space on a full disk.
	growth = 4096
)

var fileNames = [2]string{"witness.0", "witness.1"}

type image struct {
	Version int
	Serial  uint64 // counts the writes, and chooses the file
	Groups  states
}

type files struct {
	fs      disk.FS
	serial  uint64 // of the newest image that is durable
	created bool   // both files durably exist
}

// load returns the newest image that is whole, or no states if there is none.
func (f *files) load() (states, error) {
	newest := image{Groups: states{}}
	for _, name := range fileNames {
		found, err := f.read(name)
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", name, err)
		}
		if found.Serial > newest.Serial {
			newest = found
		}
	}
	f.serial = newest.Serial
	return newest.Groups, nil
}

// read returns the zero image for a file that is missing, torn or damaged.
func (f *files) read(name string) (image, error) {
	file, err := f.fs.Open(name)
	if errors.Is(err, fs.ErrNotExist) || disk.Unreadable(err) {
		return image{}, nil
	} else if err != nil {
		return image{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<30))
	if err != nil && !disk.Unreadable(err) {
		return image{}, err
	}
	found, err := decode(data)
	if err != nil || found.Serial == 0 {
		return image{}, err
	}
	return found, file.Sync() // the last process may have ended before its sync
}

// decode returns the zero image for bytes that fail their checksum.
func decode(data []byte) (found image, err error) {
	if len(data) < headerBytes {
		return found, nil
	}
	end := headerBytes + int(binary.LittleEndian.Uint32(data[4:]))
	if end == headerBytes || end > len(data) || crc32.ChecksumIEEE(data[4:end]) != binary.LittleEndian.Uint32(data) {
		return found, nil
	}
	found.Groups = states{}
	if err = json.Unmarshal(data[headerBytes:end], &found); err == nil && found.Version != fileVersion {
		err = fmt.Errorf("it has version %d, which this program does not know", found.Version)
	}
	return found, err
}

func encode(i image) []byte {
	text, _ := json.Marshal(i) // it holds only numbers
	data := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(text))), text...)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	return append(data, make([]byte, growth-1-(len(data)-1)%growth)...)
}

// save makes the states durable. After an error the last image stands, and the next call writes the same file again.
func (f *files) save(groups states) error {
	if err := f.create(); err != nil {
		return err
	}
	file, err := f.fs.Open(fileNames[(f.serial+1)%2])
	if err != nil {
		f.created = false
		return err
	}
	_, err = file.WriteAt(encode(image{fileVersion, f.serial + 1, groups}), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		f.serial++
	}
	return err
}

func (f *files) create() error {
	if f.created {
		return nil
	}
	for _, name := range fileNames {
		file, err := f.fs.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			if file, err = f.fs.Create(name); err == nil {
				_, _ = file.WriteAt(make([]byte, growth), 0) // save reports a disk without room
			}
		}
		if err != nil {
			return err
		}
		_ = file.Close()
	}
	err := f.fs.SyncDir(".")
	f.created = err == nil
	return err
}
