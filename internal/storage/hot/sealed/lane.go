package sealed

import (
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const (
	// A leader reads its own file through once no majority has taken it for firstDoubt, and at twice each time after.
	firstDoubt = 2 * time.Second
	// askAgainAfter is the least time between two questions to the followers.
	askAgainAfter = 20 * time.Millisecond
	// After a failure, a lane rests for restFactor times as long as it had worked.
	restFactor = 3
)

// lane fetches or builds blocks one at a time. There is one for new time and one for merges, so that a long merge
// never holds up sealing.
type lane struct {
	*Shelf
	task      catalog.Task
	restUntil time.Duration
}

// Seal fetches the next block of new time or, on the leader, builds and commits it. It reports whether there may be more to do.
func (s *Shelf) Seal() (worked bool, err error) { return s.lanes.sealing.step(s.planSeal) }

// Merge is like Seal, for the blocks that replace others.
func (s *Shelf) Merge() (worked bool, err error) {
	var failure error
	if len(s.Catalog().Stranded) > 0 {
		worked, failure = s.lanes.reclaiming.step(s.planReclaim)
	}
	if !worked {
		worked, err = s.lanes.merging.step(s.planMerge)
	}
	if worked || err != nil || failure != nil {
		return worked, errors.Join(failure, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return false, s.surplus
}

func (l *lane) step(plan func(*Version) *build) (worked bool, err error) {
	start := l.cfg.Runtime.Elapsed()
	if start < l.restUntil {
		return false, nil
	}
	worked, err = l.work(plan)
	if errors.Is(err, catalog.ErrOvertaken) {
		return false, nil
	}
	if now := l.cfg.Runtime.Elapsed(); err != nil {
		l.restUntil = now + restFactor*min(now-start, time.Duration(l.cfg.Limits.Spans[0]))
	}
	return worked && err == nil, err
}

func (l *lane) work(plan func(*Version) *build) (worked bool, err error) {
	leading := l.cfg.Group.Leading()
	if leading {
		if err := l.editor.Tidy(l.task); err != nil {
			return false, err
		}
	}
	v := l.Hold(func() {})
	var b *build
	for _, lacked := range l.lacking(v, leading) {
		if fetched, err := l.fetch(lacked.Name); fetched || err != nil {
			v.Release()
			return true, err
		}
		if leading {
			b = l.planAgain(v, lacked)
			break
		}
	}
	if leading && b == nil {
		b = plan(v)
	}
	v.Release()
	if b == nil {
		return false, nil
	}
	return true, l.run(b)
}

// lacking returns the blocks that the lane should fetch and has room for: first those that its leader waits to commit.
func (l *lane) lacking(v *Version, leading bool) []catalog.Block {
	var wanted []catalog.Block
	if in := v.Catalog.Intent(l.task); in != nil && !leading {
		wanted = slices.Clone(in.Blocks)
	}
	for _, b := range v.Catalog.Blocks {
		if fresh := b.To > v.Sealed; fresh == (l.task == catalog.Sealing) {
			wanted = append(wanted, b)
		}
	}
	return slices.DeleteFunc(wanted, func(b catalog.Block) bool { return l.has(b.Name) || l.task == catalog.Merging && !l.fits(b.Bytes) })
}

// fits reports whether a merged block would leave the disk as much room as it takes. A merge can wait, and the log
// cannot.
func (s *Shelf) fits(bytes int64) bool {
	free, _, err := s.cfg.FS.Space()
	return err == nil && free >= 2*bytes
}

func (l *lane) fetch(name string) (fetched bool, err error) {
	if !l.claimUnless(disk.LabelOf(name), name) {
		return false, catalog.ErrOvertaken
	}
	defer l.unclaim(disk.LabelOf(name))
	if !l.cfg.Group.Obtain(name) {
		return false, l.cfg.Stopped()
	}
	_, err = l.stage(name)
	return true, err
}

// run makes a build's block, if it has one, and commits its edit.
func (l *lane) run(b *build) error {
	edit := b.edit
	if b.feed != nil {
		if !l.claimUnless(b.label(), "") {
			b.release()
			return catalog.ErrOvertaken
		}
		defer l.unclaim(b.label())
		made, err := l.write(b)
		if err != nil || len(made) > 0 && made[0].Name == b.name {
			return err // A block that is made again mostly has the same bytes, and so the name that the catalog knows.
		}
		edit.Blocks = made
	}
	edit.Task = l.task
	var err error
	if len(edit.Blocks) > 0 {
		edit.Intent, err = l.offer(&edit)
	}
	if err == nil {
		_, err = l.editor.Propose(edit)
	}
	return err
}

// offer has the followers fetch an edit's blocks, and returns its intent once a majority holds them.
func (l *lane) offer(edit *catalog.Edit) (intent uint64, err error) {
	intent, err = l.editor.Propose(catalog.Edit{Kind: catalog.Intend, Task: l.task, Blocks: edit.Blocks})
	if err == nil && edit.Kind == catalog.Reclaim {
		err = l.fetchAll(edit.Blocks)
	}
	rt, names := l.cfg.Runtime, catalog.Names(edit.Blocks)
	patience := firstDoubt
	for doubt := sched.After(rt, patience); err == nil && !l.cfg.Group.HeldByMajority(names); {
		sched.Sleep(rt, askAgainAfter)
		err = errors.Join(l.cfg.Stopped(), l.editor.Pursues(l.task, intent), l.inputsLive(edit))
		if err == nil && doubt.Left() <= 0 {
			// Followers refuse a file that was damaged after it was made.
			if len(names) == 1 {
				err = disk.ReadSealed(l.cfg.FS, path.Join(l.cfg.Dir, names[0]), io.Discard)
			}
			patience *= 2
			doubt = sched.After(rt, patience)
		}
	}
	return intent, err
}

func (l *lane) inputsLive(edit *catalog.Edit) error {
	live := catalog.Names(l.Catalog().Blocks)
	if slices.ContainsFunc(edit.Inputs, func(name string) bool { return !slices.Contains(live, name) }) {
		return catalog.ErrOvertaken
	}
	return nil
}
