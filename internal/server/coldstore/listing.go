package coldstore

import (
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

// folderLife is how long a folder's names are kept for the next page of a listing.
const folderLife = time.Minute

// A listing collects one page of a bucket's objects in the byte order of their keys.
type listing struct {
	bucket, prefix, after string
	continued             bool // an earlier page ended at after
	limit                 int
	objects               []listedObject
}

// folderCache keeps the sorted keys of the folders in which a page has ended, so that a listing reads each folder once.
// A later page may so miss what was put after its listing began, as with S3.
type folderCache struct {
	mu      sync.Mutex
	folders map[folderID]*folderKeys
}

type folderID struct{ bucket, folder, prefix string }

type folderKeys struct {
	readAt time.Time
	keys   []string
}

func (c *folderCache) get(id folderID) *folderKeys {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.folders[id]
}

func (c *folderCache) keep(id folderID, read *folderKeys) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.folders == nil {
		c.folders = map[folderID]*folderKeys{}
	}
	if old := c.folders[id]; old != nil && !old.readAt.Before(read.readAt) {
		return
	}
	c.folders[id] = read
	time.AfterFunc(folderLife, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		maps.DeleteFunc(c.folders, func(_ folderID, kept *folderKeys) bool { return kept == read })
	})
}

// walk adds the objects under a folder, which is "" or ends in a slash. It enters only the folders
// that can hold a key of the page.
func (d *directory) walk(l *listing, folder string) (err error) {
	id := folderID{l.bucket, folder, l.prefix}
	var read *folderKeys
	if l.continued && strings.HasPrefix(l.after, folder) {
		read = d.folders.get(id)
	}
	if read == nil {
		if read, err = d.readFolder(id); err != nil {
			return err
		}
	}
	// The key before the first that is above l.after may be the folder which that is in.
	first, _ := slices.BinarySearch(read.keys, l.after)
	for _, key := range read.keys[max(0, first-1):] {
		if err := d.visit(l, strings.TrimSuffix(key, "/")); err != nil && !isMissing(err) {
			return err
		}
		if len(l.objects) == l.limit {
			d.folders.keep(id, read)
			break
		}
	}
	return nil
}

func (d *directory) visit(l *listing, key string) error {
	info, err := d.root.Stat(path.Join(l.bucket, key))
	switch folder := key + "/"; {
	case err != nil:
		return err
	case !info.IsDir() && key > l.after && strings.HasPrefix(key, l.prefix):
		l.objects = append(l.objects, listedObject{Key: key, Size: info.Size(), LastModified: info.ModTime().UTC()})
	case info.IsDir() && (folder > l.after || strings.HasPrefix(l.after, folder)):
		return d.walk(l, folder)
	}
	return nil
}

// readFolder returns the keys in a folder that the prefix can lead to, in order.
func (d *directory) readFolder(id folderID) (*folderKeys, error) {
	read := &folderKeys{readAt: time.Now()}
	file, err := d.root.Open(path.Join(id.bucket, id.folder))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	names, err := file.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if key := id.folder + name; strings.HasPrefix(key, id.prefix) || strings.HasPrefix(id.prefix, key+"/") {
			read.keys = append(read.keys, key)
		}
	}
	slices.Sort(read.keys)
	// A folder sorts as if it had its slash, since "a.b" comes before "a/b". That moves only one whose name begins the next.
	for i := 0; i+1 < len(read.keys); i++ {
		if !strings.HasPrefix(read.keys[i+1], read.keys[i]) {
			continue
		}
		if info, err := d.root.Stat(path.Join(id.bucket, read.keys[i])); err == nil && info.IsDir() {
			read.keys[i] += "/"
		}
	}
	slices.Sort(read.keys)
	return read, nil
}
