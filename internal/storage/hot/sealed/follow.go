package sealed

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// update calls change with mu held, and then takes as many of the catalog's blocks as are here.
func (s *Shelf) update(change func()) {
	s.follow(func(v *Version) (*catalog.Catalog, []*Block) {
		change()
		return v.Catalog, nil
	})
}

// follow is update for a change that may give another catalog, and layers that it adds.
func (s *Shelf) follow(change func(*Version) (*catalog.Catalog, []*Block)) {
	s.mu.Lock()
	old := s.current
	c, added := change(old)
	next := s.withEarly(c, s.closestTo(c, with(old.Blocks, added)))
	s.current = newVersion(c, next)
	if next.Sealed > old.Sealed || next.Early > old.Early {
		s.shed()
	}
	unstaged, finish := s.unstage(), s.cfg.Follow(c)
	s.changed = s.changed || len(unstaged) > 0 || !slices.Equal(next.Blocks, old.Blocks) || c.Below > old.Catalog.Below
	s.mu.Unlock()
	// Closing a removed file can take a while.
	old.Release()
	release(unstaged)
	finish()
}

// shed has the window give up what the blocks have. It also corrects the count of unsealed points, which cannot follow time
// that goes cold without a block.
func (s *Shelf) shed() {
	v := s.current
	s.cfg.Window.Shed(v.Sealed, v.Early, held.Keep(v.Blocks, func(b *Block) bool { return !v.closed(b) }))
	open := s.cfg.Window.Snapshot()
	defer open.Release()
	if open.Oldest() == math.MaxInt64 {
		s.unsealed = 0
	}
}

// closestTo returns blocks that hold all the replica's points below a bound. Wherever the catalog's own are all here,
// they take the place of what they were made from.
func (s *Shelf) closestTo(c *catalog.Catalog, own []*Block) holding {
	var blocks []*Block
	own = held.Keep(own, func(b *Block) bool { return b.Info().To > c.Below })
	sealed := max(s.current.Sealed, c.Below)
	s.surplus = nil
	for _, st := range stretches(own, c.Blocks) {
		named, here := s.findAll(st.named, st.own)
		ready := here && st.to <= c.Sealed
		if ready && !st.accounted(c.Below) {
			ready, s.surplus = false, fmt.Errorf("%s has points that the group's catalog lacks, so it is kept", st.own[0].Name)
		}
		switch {
		case ready:
			blocks, sealed = append(blocks, named...), max(sealed, st.to)
		case st.to <= sealed:
			blocks = append(blocks, st.own...)
		default:
			// The window gives up only its oldest time, so all later blocks wait for this one.
			waiting := held.Keep(own, func(b *Block) bool { return b.Info().From >= st.from })
			return holding{Blocks: append(blocks, waiting...), Sealed: max(sealed, min(st.from, c.Sealed))}
		}
	}
	return holding{Blocks: blocks, Sealed: max(sealed, c.Sealed)}
}

// withEarly adds the catalog's next early blocks, as far as they are here and the window has flushed their points. An early
// block that the replica reads stays until its time closes, even if the catalog has replaced it.
func (s *Shelf) withEarly(c *catalog.Catalog, h holding) holding {
	h.Early = max(s.current.Early, h.Sealed)
	if h.Sealed != c.Sealed {
		return h
	}
	flushed := s.cfg.Window.FlushedCut()
	for _, named := range c.BlocksIn(h.Early, c.Early) {
		b := s.find(named.Name)
		if b == nil || named.To > flushed {
			return h
		}
		if named.Mixed {
			s.cfg.Window.Overlap(named.To)
		}
		h.Blocks, h.Early = append(h.Blocks, b), max(h.Early, named.To)
	}
	h.Early = max(h.Early, min(c.Early, flushed))
	return h
}

func (s *Shelf) findAll(named []catalog.Block, own []*Block) (blocks []*Block, all bool) {
	for _, b := range named {
		found := s.find(b.Name)
		if i := slices.IndexFunc(own, func(o *Block) bool { return o.Name == b.Name }); i >= 0 {
			found = own[i]
		}
		blocks = append(blocks, found)
	}
	return blocks, !slices.Contains(blocks, nil)
}

// stretch is a range of time that no block of the replica's or the catalog's reaches out of.
type stretch struct {
	from, to int64
	own      []*Block
	named    []catalog.Block
}

// stretches cuts two lists of blocks, each in order of time, wherever both allow it.
func stretches(own []*Block, named []catalog.Block) (all []stretch) {
	for len(own)+len(named) > 0 {
		takeOwn := len(named) == 0 || len(own) > 0 && own[0].Info().From <= named[0].From
		var next catalog.Block
		if takeOwn {
			next = entryOf(own[0])
		} else {
			next = named[0]
		}
		if len(all) == 0 || all[len(all)-1].to <= next.From {
			all = append(all, stretch{from: next.From, to: math.MinInt64})
		}
		st := &all[len(all)-1]
		st.to = max(st.to, next.To)
		if takeOwn {
			st.own, own = append(st.own, own[0]), own[1:]
		} else {
			st.named, named = append(st.named, next), named[1:]
		}
	}
	return all
}

// accounted reports whether the catalog's blocks have as many points as the replica's. Those that reach into cold
// time cannot be compared.
func (st stretch) accounted(cold int64) bool {
	var spare int64
	for _, b := range st.named {
		spare += b.Points
	}
	for _, b := range st.own {
		spare -= b.Info().Rows
	}
	return len(st.named) > 0 && (spare >= 0 || st.from < cold)
}

// unstage returns the staged blocks that have been taken, or that no one will take.
func (s *Shelf) unstage() (unstaged []*Block) {
	c := s.current.Catalog
	wanted := catalog.Names(c.Blocks)
	for _, in := range c.Intents {
		wanted = append(wanted, catalog.Names(in.Blocks)...)
	}
	for _, name := range slices.Sorted(maps.Keys(s.staged)) {
		b := s.staged[name]
		if slices.Contains(s.current.Blocks, b) || !slices.Contains(wanted, name) && !s.claimed[disk.LabelOf(name)] {
			unstaged = append(unstaged, b)
			delete(s.staged, name)
		}
	}
	return unstaged
}

// stage opens a file that has just been made or fetched. The caller has claimed its label.
func (s *Shelf) stage(name string) (entry catalog.Block, err error) {
	b, err := s.open(name)
	var twin []*Block
	s.update(func() {
		s.owned[name], s.changed = true, s.changed || err != nil
		switch {
		case err != nil:
		case s.find(name) != nil:
			entry, twin = entryOf(b), []*Block{b}
		default:
			entry, s.staged[name], s.written = entryOf(b), b, s.written+b.Size
		}
	})
	release(twin)
	return entry, err
}

func (s *Shelf) unclaim(label string) { s.update(func() { delete(s.claimed, label) }) }
