package window

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/meters"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// flush is one attempt to write a frozen memtable as runs, and to save its table.
//
// The meters fall into at most two cohorts: the main one, and the newcomers since its files were written. So a trickle of
// new meters rewrites only small files, until those rewrites have cost as much as one of the main cohort would. Each
// cohort gets a run of the points that came on time and one of the late points, so that most runs cover only a short time.
type flush struct {
	*Flush
	cfg       *Config
	job       *admit.Job
	files     *opener
	lists     [][]uint32 // of each cohort
	cohorts   []Cohort
	rewritten int // see table.rewritten
}

// write writes the flush's files. It returns the names of each new run and its roster, and the files of the saved
// table.
func (f *flush) write() (runs [][2]string, saved Meters, err error) {
	f.job = f.cfg.Scheduler.Begin(admit.Flush, f.period/2-(f.cfg.Runtime.Elapsed()-f.began))
	defer f.job.End()
	saved = Meters{Identity: f.frozen.live().table.identity, BlindBelow: f.blindBelow}
	f.window.readLocked(func() { saved.Step = f.frozen.live().table.UsualStep() })
	if saved.History, err = f.create("history", f.writeHistory); err == nil {
		err = f.formCohorts()
	}
	if err != nil {
		return nil, Meters{}, err
	}
	lateBelow, first := max(f.lateBelow(), f.cutBelow), 0
	for i, list := range f.lists {
		names, err := f.writeRuns(i, lateBelow)
		if err == nil {
			err = f.writeLists(&f.cohorts[i], list, first, len(names) > 0)
		}
		if err != nil {
			return nil, Meters{}, err
		}
		for _, name := range names {
			runs = append(runs, [2]string{name, f.cohorts[i].Roster})
		}
		first += len(list)
	}
	saved.Cohorts = f.cohorts
	return runs, saved, nil
}

// pause lets other work run, unless writes are about to wait for the flush. It fails once the flush is no longer wanted.
func (f *flush) pause() error {
	if !f.cfg.Shared.short(nearlyFull) {
		f.job.Yield()
	}
	return f.cfg.Stopped()
}

func (f *flush) formCohorts() error {
	t, lists := f.frozen.live().table, make([][]uint32, len(f.meters.Lists))
	for i, list := range f.meters.Lists {
		lists[i] = f.meters.Sorted(list)
		if err := f.pause(); err != nil {
			return err
		}
	}
	f.rewritten = t.rewritten
	if len(lists) == len(t.cohorts) {
		f.lists, f.cohorts = lists, slices.Clone(t.cohorts)
		return nil
	}
	total := f.meters.Len()
	f.rewritten += total - len(lists[0])
	if len(t.cohorts) > 0 && total > f.cfg.Limits.SmallTable && f.rewritten < len(lists[0]) {
		f.lists, f.cohorts = [][]uint32{lists[0]}, []Cohort{t.cohorts[0]}
		lists, total = lists[1:], total-len(lists[0])
	} else {
		f.rewritten = 0
	}
	merged, walk := make([]uint32, 0, total), f.meters.Merge(lists...)
	for len(merged) < total {
		merged = walk.Next(merged, min(len(merged)+meters.Group, total))
		if err := f.pause(); err != nil {
			return err
		}
	}
	f.lists, f.cohorts = append(f.lists, merged), append(f.cohorts, Cohort{})
	return nil
}

// finishTable hands the cohorts, if any were formed, to the table, for scans and the next flush.
func (f *flush) finishTable() {
	f.window.lock.Lock()
	defer f.window.lock.Unlock()
	t := f.frozen.live().table
	if t.EndRewind(); f.lists != nil {
		t.ReplaceLists(len(f.meters.Lists), f.lists)
		t.cohorts, t.rewritten = f.cohorts, f.rewritten
	}
}

// lateBelow returns a time somewhat before the bulk of the points. It judges their spread by the newer half,
// which late points do not disturb.
func (f *flush) lateBelow() int64 {
	m := f.frozen.live()
	if m.points <= f.cfg.Limits.SmallFlush {
		return 0
	}
	times := slices.Sorted(slices.Values(m.times))
	middle, high := times[len(times)/2], times[len(times)*9/10]
	return middle - (high-middle)/2*3 - int64(f.period/16)
}

// create writes a sealed file, and returns its name.
func (f *flush) create(label string, write func(io.Writer) error) (string, error) {
	out, err := disk.CreateSealed(f.cfg.FS, f.cfg.Dir, label)
	if err != nil {
		return "", err
	}
	return f.seal(out, write(out))
}

// seal finishes a file, or abandons it if writing it failed.
func (f *flush) seal(out *disk.SealedWriter, failure error) (string, error) {
	if failure != nil {
		out.Abandon()
		return "", failure
	}
	name, err := out.Seal()
	if name != "" {
		f.window.owned.Add(name)
	}
	return name, err
}

// writeLists writes a cohort's dictionary and, if withRoster is set, its roster, unless they exist already. first is
// the cohort's lowest meter number.
func (f *flush) writeLists(c *Cohort, list []uint32, first int, withRoster bool) (err error) {
	if withRoster && !f.files.has(c.Roster) {
		c.Roster, err = f.create("roster", func(out io.Writer) error { return f.writeRoster(out, list) })
	}
	if err != nil || f.files.has(c.Dictionary) {
		return err
	}
	c.Dictionary, err = f.create("dictionary", func(out io.Writer) error {
		w := run.NewPageWriter(out)
		err := f.meters.WriteDictionary(list, first, func(page []byte) error { return cmp.Or(w.Add(page), f.pause()) })
		return cmp.Or(err, w.Close())
	})
	return err
}

func (f *flush) writeRoster(out io.Writer, list []uint32) error {
	var buffer [meters.Group][]byte
	var ids [][]byte
	var stopped error
	err := run.WriteRoster(out, func() (id []byte) {
		if len(ids) == 0 {
			count := min(len(list), meters.Group)
			ids, list, stopped = f.meters.IDs(buffer[:], list[:count]), list[count:], f.pause()
		}
		if len(ids) > 0 && stopped == nil {
			id, ids = ids[0], ids[1:]
		}
		return id
	})
	return cmp.Or(stopped, err)
}

// writeHistory saves what the table knows of the frozen meters' times. Apply continues meanwhile, and the table can
// rewind only so many points. A replay has to look up any others, so a flush writes the history first.
func (f *flush) writeHistory(out io.Writer) error {
	m, count, w := f.frozen.live(), f.meters.Len(), run.NewPageWriter(out)
	until := max(f.frozen.filesBelow, m.last.Load()+1)
	var page []byte
	for from := 0; from < count; from += meters.PageMeters {
		f.window.readLocked(func() { page = m.table.AppendHistory(page[:0], from, min(from+meters.PageMeters, count), until) })
		if err := cmp.Or(w.Add(page), f.pause()); err != nil {
			return err
		}
	}
	return w.Close()
}

// runOutput is a run that is created when its first rows come.
type runOutput struct {
	label  string
	file   *disk.SealedWriter
	writer *run.Writer
}

// runPair is the two runs that a flush writes for a cohort: one of late points, and one of the others.
type runPair struct {
	cfg       *Config
	outputs   [2]runOutput
	meters    int
	lateBelow int64
	err       error
}

// writeRuns returns the names of a cohort's runs.
func (f *flush) writeRuns(cohort int, lateBelow int64) (names []string, err error) {
	label := fmt.Sprintf("run-%d-%d", f.state.Flushes, cohort)
	pair := runPair{cfg: f.cfg, outputs: [2]runOutput{{label: label + "-late"}, {label: label}}, meters: len(f.lists[cohort]), lateBelow: lateBelow}
	err = f.fill(&pair, f.lists[cohort])
	for _, out := range pair.outputs {
		if out.file == nil {
			continue
		}
		if err == nil {
			err = out.writer.Close()
		}
		var name string
		name, err = f.seal(out.file, err)
		names = append(names, name)
	}
	return names, err
}

// fill writes the rows of the listed meters.
func (f *flush) fill(pair *runPair, list []uint32) error {
	m := f.frozen.live()
	var firsts [readGroup]cell
	for first := 0; first < len(list) && pair.err == nil; first += readGroup {
		numbers := list[first:min(first+readGroup, len(list))]
		m.cache(&firsts, numbers)
		for i, meter := range numbers {
			if c := firsts[i]; c.only() {
				pair.add(uint32(first+i), c.partition(), m.frames[c.frame()], c.rows())
				continue
			}
			if m.isBusy(meter) {
				f.fillBusy(pair, uint32(first+i), m.busy[meter])
				continue
			}
			for c := range m.cellsOf(meter) {
				pair.add(uint32(first+i), c.partition(), m.frames[c.frame()], c.rows())
			}
		}
		pair.err = cmp.Or(pair.err, f.pause())
	}
	return pair.err
}

func (f *flush) fillBusy(pair *runPair, rank uint32, s *series) {
	for _, l := range s.leaves {
		frame := f.frozen.live().frames[l.frame]
		for rows := range slices.Chunk(l.rows, (leafWords/frame.Words+1)*frame.Words) { // a change of frame may have made it longer
			pair.add(rank, l.partition, frame, rows)
			for _, out := range pair.outputs {
				if out.file != nil {
					out.writer.Break()
				}
			}
		}
		f.job.Yield()
	}
}

func (p *runPair) add(rank, partition uint32, f word.Frame, rows []uint64) {
	if f.Time(rows[0]) < p.lateBelow {
		late := f.Search(rows, p.lateBelow)
		if p.open(&p.outputs[0]) {
			p.outputs[0].writer.Add(rank, partition, f, rows[:late])
		}
		rows = rows[late:]
	}
	if len(rows) > 0 && (p.outputs[1].file != nil || p.open(&p.outputs[1])) {
		p.outputs[1].writer.Add(rank, partition, f, rows)
	}
}

func (p *runPair) open(out *runOutput) bool {
	if out.file == nil && p.err == nil {
		out.file, p.err = disk.CreateSealed(p.cfg.FS, p.cfg.Dir, out.label)
		out.writer = run.NewWriter(out.file, p.meters)
	}
	return p.err == nil
}
