package control

import (
	"encoding/json"
	"io"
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
	found stopwatchNote // as the last process left it
}

type stopwatchNote struct {
	Boot   string
	Origin int64 // cluster time when that boot began
}

// openStopwatch does without a file that it cannot read.
func openStopwatch(fsys disk.FS, boot Boot) stopwatch {
	w := stopwatch{boot: boot}
	if file, err := fsys.Open(stopwatchFile); err == nil {
		_ = json.NewDecoder(io.NewSectionReader(file, 0, 1<<10)).Decode(&w.found)
		_ = file.Close()
	}
	return w
}

// read returns what cluster time would be if the last process had gone on, or 0 if the machine has started since.
func (w stopwatch) read(now time.Duration) int64 {
	if w.boot.ID == "" || w.found.Boot != w.boot.ID {
		return 0
	}
	return w.found.Origin + int64(w.boot.Age+now)
}

// keep keeps the file in step with cluster time.
func (w stopwatch) keep(agent *member.Agent) {
	view, noted := agent.View(), w.found
	for replays := view.Formed(); ; {
		last := view.Clock
		view = agent.Await(sched.Forever, func(v *cluster.View) bool { return v.Clock != last })
		note := stopwatchNote{w.boot.ID, agent.Reckon() - int64(w.boot.Age+agent.Runtime.Elapsed())}
		if replays && !agent.Following() || note.Boot == noted.Boot && time.Duration(note.Origin-noted.Origin).Abs() <= stopwatchSlack {
			continue
		}
		if encoded, err := json.Marshal(note); err == nil && disk.WriteFile(agent.FS, stopwatchFile, encoded) == nil {
			noted = note
		}
	}
}
