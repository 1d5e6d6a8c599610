package window

import (
	"fmt"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
)

// flush is one attempt to write a frozen memtable as runs.
//
// The meters fall into at most two cohorts, each with a roster: the main one, and the newcomers since it was
// written. So a trickle of new meters rewrites only a small roster, until those rewrites have cost as much as one
// of the main roster would. Each cohort gets a run of the points that came on time and one of the late points, so
// that most runs cover only a short time.
type flush struct {
	*Flush
	cells     cellReader
	files     opener
	cohorts   [][]uint32
	rosters   []string // of each cohort; "" until it is written
	runs      []*runFile
	rewritten int // see table.rewritten
}

func newFlush(c *Flush) *flush {
	m := c.frozen.live()
	return &flush{Flush: c, cells: cellReader{memtable: m}, files: newOpener(&c.engine.cfg)}
}

func (f *flush) write() error {
	f.formCohorts()
	lateBelow := f.lateBelow()
	for cohort := 0; cohort < len(f.cohorts) && f.cells.count > 0; cohort++ {
		if err := f.writeCohort(cohort, lateBelow); err != nil {
			return err
		}
	}
	return nil
}

func (f *flush) formCohorts() {
	lists, known := f.meters.Lists, f.cells.table.rosters
	f.rewritten = f.cells.table.rewritten
	if len(lists) == len(known) {
		f.cohorts, f.rosters = lists, slices.Clone(known)
		return
	}
	total := 0
	for _, list := range lists {
		total += len(list)
	}
	f.rewritten += total - len(lists[0])
	if len(known) > 0 && total > f.engine.limits.SmallTable && f.rewritten < len(lists[0]) {
		f.cohorts, f.rosters = [][]uint32{lists[0]}, []string{known[0]}
		lists, total = lists[1:], total-len(lists[0])
	} else {
		f.rewritten = 0
	}
	merged, walk := make([]uint32, total), f.meters.Merge(lists...)
	for i := range merged {
		merged[i], _ = walk.Next()
	}
	f.cohorts, f.rosters = append(f.cohorts, merged), append(f.rosters, "")
}

// keepOrder hands the cohorts, if any were formed, to the table, for scans and the next flush.
func (f *flush) keepOrder() {
	f.engine.window.Lock()
	defer f.engine.window.Unlock()
	if f.cohorts != nil {
		f.cells.table.ReplaceLists(len(f.meters.Lists), f.cohorts)
		f.cells.table.rosters, f.cells.table.rewritten = f.rosters, f.rewritten
	}
}

// lateBelow returns a time somewhat before the bulk of the points. It judges their spread by the newer half,
// which late points do not disturb.
func (f *flush) lateBelow() int64 {
	if f.cells.count <= f.engine.limits.SmallFlush {
		return 0
	}
	samples := slices.Sorted(slices.Values(f.cells.samples))
	middle, high := samples[len(samples)/2], samples[len(samples)*9/10]
	return middle - (high-middle)/2*3 - int64(f.engine.limits.FlushPeriod/16)
}

// runOutput is a run that is created when its first rows come.
type runOutput struct {
	label  string
	file   *disk.SealedWriter
	writer *run.Writer
}

func (f *flush) writeCohort(cohort int, lateBelow int64) error {
	label := fmt.Sprintf("run-%d-%d", f.figures.Flushes, cohort)
	outputs := [2]runOutput{{label: label + "-late"}, {label: label}}
	err := f.fill(&outputs, f.cohorts[cohort], lateBelow)
	var roster *rosterFile
	for _, out := range outputs {
		if out.file == nil {
			continue
		}
		if err == nil && roster == nil {
			roster, err = f.roster(cohort)
		}
		if err == nil {
			err = f.finishRun(out, roster)
		} else {
			out.file.Abandon()
		}
	}
	return err
}

// fill writes the rows of the listed meters to the late output and the other.
func (f *flush) fill(outputs *[2]runOutput, list []uint32, lateBelow int64) (err error) {
	cfg := &f.engine.cfg
	rows := run.NewRows(cfg.Fields)
	for rank := range list {
		if rank%readGroup == 0 {
			if err := cfg.Stopped(); err != nil {
				return err
			}
			f.cells.load(list[rank:min(rank+readGroup, len(list))])
		}
		rows.Reset()
		f.cells.collect(&rows, rank%readGroup, f.frozen.sealed, math.MaxInt64)
		rows.Settle()
		bounds := [3]int{0, 0, rows.Len()}
		for bounds[1] < rows.Len() && rows.Row(bounds[1]).Time() < lateBelow {
			bounds[1]++
		}
		for i := range outputs {
			out := &outputs[i]
			if bounds[i] == bounds[i+1] {
				continue
			}
			if out.file == nil {
				if out.file, err = disk.CreateSealed(cfg.FS, cfg.Dir, out.label); err != nil {
					return err
				}
				out.writer = run.NewWriter(out.file, cfg.Fields, len(list))
			}
			out.writer.Add(uint32(rank), &rows, bounds[i], bounds[i+1])
		}
	}
	return nil
}

// roster returns a cohort's roster, which it writes unless a run still uses it.
func (f *flush) roster(cohort int) (*rosterFile, error) {
	if roster := f.frozen.roster(f.rosters[cohort]); roster != nil {
		return roster, nil
	}
	out, err := disk.CreateSealed(f.engine.cfg.FS, f.engine.cfg.Dir, "roster")
	if err != nil {
		return nil, err
	}
	walk := f.meters.Merge(f.cohorts[cohort])
	name, err := f.seal(out, run.WriteRoster(out, func() []byte {
		_, id := walk.NextID()
		return id
	}))
	if err != nil {
		return nil, err
	}
	f.rosters[cohort] = name
	if roster := f.frozen.roster(name); roster != nil {
		return roster, nil
	}
	roster, err := f.files.roster(name)
	if err == nil {
		f.engine.written.Add(roster.Size)
	}
	return roster, err
}

func (f *flush) finishRun(out runOutput, roster *rosterFile) error {
	name, err := f.seal(out.file, out.writer.Close())
	if err != nil {
		return err
	}
	r, err := f.files.run(name, roster)
	f.runs = append(f.runs, r)
	if err == nil {
		f.engine.written.Add(r.Size)
	}
	return err
}

// seal finishes a file, or abandons it if writing it failed.
func (f *flush) seal(out *disk.SealedWriter, failure error) (string, error) {
	if failure != nil {
		out.Abandon()
		return "", failure
	}
	name, err := out.Seal()
	if name != "" {
		f.engine.owned.Add(name)
	}
	return name, err
}
