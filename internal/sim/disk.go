package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	sectorBytes = 512
	diskBytes   = 1 << 40
)

// Disk is a machine's files, both as its processes see them and as a power cut would leave them.
type Disk struct {
	// A sync takes from MinSync to MaxSync.
	MinSync, MaxSync time.Duration
	// BytesPerSecond, if it is set, is how fast the disk stores what files sync. It serves them in order of arrival.
	BytesPerSecond int
	// Full makes every write fail that would grow a file.
	Full bool
	// DropsUnsynced makes a power cut take all that is not synced, and not a random share of it.
	DropsUnsynced bool
	// Capacity, if it is set, is how many bytes the files may take together.
	Capacity int
	// FailReads makes every read of a file fail.
	FailReads bool
	// FailSync makes the next sync of a file fail, and lose some of what it should have kept.
	FailSync bool
	// Mounted names a folder that is a file system of its own, whose files cannot be linked.
	Mounted string

	world *World
	root  *inode
	// unsynced holds the changes to folders that are not yet durable, in order.
	unsynced     []*dirChange
	stalledUntil time.Duration
	stallChanged sched.Watch
	storing      sched.Pacer
}

// inode is a file, or a folder if it has children.
type inode struct {
	children, durable map[string]*inode

	data []byte
	// undo holds the writes that are not yet durable, oldest first. Before them, synced were made durable.
	undo   []write
	synced int
	// bad has the offsets of the sectors that cannot be read.
	bad []int
	// spoilt says that nothing of it can be read.
	spoilt bool
}

type write struct {
	offset, length int
	// old is what the write covered of the file, which had oldSize bytes.
	old     []byte
	oldSize int
}

// dirChange sets or clears some names, all or none of which survive a power cut.
type dirChange struct{ names []dirEntry }

type dirEntry struct {
	dir  *inode
	name string
	node *inode
}

func newDisk(w *World) *Disk {
	return &Disk{MinSync: 200 * time.Microsecond, MaxSync: time.Millisecond, world: w, root: newFolder()}
}

func newFolder() *inode { return &inode{children: map[string]*inode{}, durable: map[string]*inode{}} }

func setName(names map[string]*inode, e dirEntry) {
	if e.node == nil {
		delete(names, e.name)
	} else {
		names[e.name] = e.node
	}
}

func (d *Disk) change(names ...dirEntry) {
	for _, e := range names {
		setName(e.dir.children, e)
	}
	d.unsynced = append(d.unsynced, &dirChange{names})
}

func (c *dirChange) persist() {
	for _, e := range c.names {
		setName(e.dir.durable, e)
	}
}

// walk visits a tree, parents first and in the order of names.
func (n *inode) walk(visit func(*inode)) {
	visit(n)
	for _, child := range slices.Sorted(maps.Keys(n.children)) {
		n.children[child].walk(visit)
	}
}

// losePower keeps none, some or all of the unsynced sectors and changes to folders.
func (d *Disk) losePower() {
	survival := []float64{0, 0, 0.5, 0.9, 1}[d.world.Random.IntN(5)]
	if d.DropsUnsynced {
		survival = 0
	}
	for _, c := range d.unsynced {
		if d.world.Chance(survival) {
			c.persist()
		}
	}
	d.unsynced = nil
	d.root.walk(func(n *inode) {
		n.children = maps.Clone(n.durable)
		d.tear(n, survival)
	})
}

func (d *Disk) tear(n *inode, survival float64) {
	if len(n.undo) == 0 {
		return
	}
	for _, u := range slices.Backward(n.undo) {
		for at, end := u.offset, u.offset+u.length; at < end; at += sectorBytes - at%sectorBytes {
			if sector := n.data[at:min(end, at+sectorBytes-at%sectorBytes)]; !d.world.Chance(survival) {
				clear(sector)
				copy(sector, u.old[min(at-u.offset, len(u.old)):])
			}
		}
	}
	if oldSize := n.undo[0].oldSize; !d.world.Chance(survival) {
		n.data = n.data[:oldSize+d.world.Random.IntN(2)*d.world.Random.IntN(len(n.data)-oldSize+1)]
	}
	n.synced, n.undo = n.synced+len(n.undo), nil
}

// Stall makes syncs wait until the given time has passed, in place of any earlier stall.
func (d *Disk) Stall(length time.Duration) {
	d.stalledUntil = d.world.now + length
	d.stallChanged.Changed()
	d.world.after(length, d.stallChanged.Changed)
}

// StallAtLeast is Stall, but shortens no earlier stall.
func (d *Disk) StallAtLeast(length time.Duration) { d.Stall(max(length, d.stalledUntil-d.world.now)) }

// awaitStoring waits for as long as BytesPerSecond makes some writes take.
func (d *Disk) awaitStoring(writes []write) {
	if d.BytesPerSecond == 0 {
		return
	}
	var length time.Duration
	for _, w := range writes {
		length += time.Duration(w.length) * time.Second / time.Duration(d.BytesPerSecond)
	}
	wait, _ := d.storing.Book(d.world.now, length, sched.Forever)
	d.world.Sleep(wait + length)
}

// Files returns the size of each file by its path.
func (d *Disk) Files() map[string]int {
	sizes := map[string]int{}
	d.root.addSizes("", sizes)
	return sizes
}

func (n *inode) addSizes(prefix string, sizes map[string]int) {
	for name, child := range n.children {
		if child.children == nil {
			sizes[prefix+name] = len(child.data)
		} else {
			child.addSizes(prefix+name+"/", sizes)
		}
	}
}

// room returns how many bytes the files may grow by.
func (d *Disk) room() int {
	switch {
	case d.Full:
		return 0
	case d.Capacity == 0:
		return diskBytes / 2
	}
	return max(0, d.Capacity-d.root.bytes())
}

func (n *inode) bytes() int {
	total := len(n.data)
	for _, child := range n.children {
		total += child.bytes()
	}
	return total
}

// Content returns the bytes of a file, which the caller must not change.
func (d *Disk) Content(file string) []byte { return d.find(file).data }

// FlipBit damages one bit of the byte at an offset of a file.
func (d *Disk) FlipBit(file string, offset int) {
	d.find(file).data[offset] ^= 1 << d.world.Random.IntN(8)
}

// SpoilSector makes every read fail that touches an offset of a file.
func (d *Disk) SpoilSector(file string, offset int) {
	n := d.find(file)
	n.bad = append(n.bad, offset)
}

// Spoil makes all of a file, or the list of a folder's names, unreadable or readable again.
func (d *Disk) Spoil(name string, spoilt bool) { d.find(name).spoilt = spoilt }

// MendSectors lets a file be read again, under all of its names.
func (d *Disk) MendSectors(file string) { d.find(file).bad = nil }

// Image is a copy of all of a disk's files.
type Image struct{ root *inode }

// Copy takes an Image of the disk as it is at this instant.
func (d *Disk) Copy() Image { return Image{d.root.clone()} }

// Restore puts the disk back as it was. No process may be running on it.
func (d *Disk) Restore(image Image) { d.root, d.unsynced = image.root.clone(), nil }

// Wipe empties the disk. No process may be running on it.
func (d *Disk) Wipe() { d.Restore(Image{newFolder()}) }

func (n *inode) clone() *inode {
	if n.children == nil {
		return &inode{data: slices.Clone(n.data)}
	}
	folder := newFolder()
	for name, child := range n.children {
		folder.children[name] = child.clone()
	}
	folder.durable = maps.Clone(folder.children)
	return folder
}
