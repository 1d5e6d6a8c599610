package control

import (
	"encoding/json"
	"io"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	stopwatchFile = "stopwatch"
	// stopwatchSlack is how far cluster time may part from the file before that is written again.
	stopwatchSlack = 250 * time.Millisecond
)

// Boot names one run of a machine, and says how long that had lasted at the Elapsed time 0. The zero Boot is an unknown one.
type Boot struct {
	ID  string
	Age time.Duration
}

// stopwatch counts cluster time by the machine's monotonic clock, which runs on while no node does. It can so tell a stop of all
// nodes from a step of the wall clocks that comes with their restart.
type stopwatch struct {
	boot  Boot
	noted atomic.Pointer[stopwatchNote] // as the file has it
}

type stopwatchNote struct {
	Boot   string
	Origin int64 // the earliest true time at which that boot began
}

// openStopwatch does without a file that it cannot read.
func openStopwatch(fsys disk.FS, boot Boot) *stopwatch {
	w := &stopwatch{boot: boot}
	w.noted.Store(&stopwatchNote{})
	if file, err := fsys.Open(stopwatchFile); err == nil {
		_ = json.NewDecoder(io.NewSectionReader(file, 0, 1<<10)).Decode(w.noted.Load())
		_ = file.Close()
	}
	return w
}

// read returns the earliest true time, counted on from the last note, or 0 if the machine has started since.
func (w *stopwatch) read(now time.Duration) int64 {
	noted := w.noted.Load()
	if w.boot.ID == "" || noted.Boot != w.boot.ID {
		return 0
	}
	return noted.Origin + int64(w.boot.Age+now)
}

// keep keeps the file in step with cluster time.
func (w *stopwatch) keep(agent *member.Agent) {
	view := agent.View()
	for replays := view.Formed(); ; {
		last, noted := view.Clock, w.noted.Load()
		view = agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Clock != last })
		note := stopwatchNote{w.boot.ID, agent.Reckon() + int64(view.Clock.Least-w.boot.Age-agent.Runtime.Elapsed())}
		if replays && !agent.Following() || note.Boot == noted.Boot && time.Duration(note.Origin-noted.Origin).Abs() <= stopwatchSlack {
			continue
		}
		if encoded, err := json.Marshal(note); err == nil && disk.WriteFile(agent.FS, stopwatchFile, encoded) == nil {
			w.noted.Store(&note)
		}
	}
}
