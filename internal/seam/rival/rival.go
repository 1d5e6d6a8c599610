// Package rival lets one build hold several designs, and chooses among them by the wall clock.
package rival

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/timing"
)

var designs = func() (all []map[string]int) {
	for design := range strings.SplitSeq(os.Getenv("WATTSHED_RIVALS"), "/") {
		knobs := map[string]int{}
		for knob := range strings.SplitSeq(design, ",") {
			name, value, _ := strings.Cut(knob, "=")
			knobs[name], _ = strconv.Atoi(value)
		}
		all = append(all, knobs)
	}
	return all
}()

// Knob returns a setting of the design whose turn it is, or 0.
func Knob(name string) int { return designs[time.Now().Unix()/10%int64(len(designs))][name] }

// Times has a *timing.Histogram for each name that Time has been given.
var Times sync.Map

// Time counts a duration.
func Time(name string, d time.Duration) {
	h, ok := Times.Load(name)
	if !ok {
		h, _ = Times.LoadOrStore(name, new(timing.Histogram))
	}
	h.(*timing.Histogram).Add(d)
	if d > 40*time.Millisecond && name != "hold" && name != "transit" {
		fmt.Fprintf(os.Stderr, "STALL %d %s %d\n", time.Now().UnixMilli(), name, d.Milliseconds())
	}
}

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" && os.Getenv("WATTSHED_RIVALS") != "" {
		go func() {
			for gc := 0; ; {
				if want := Knob("gc"); want != gc {
					gc = want
					debug.SetGCPercent(max(100, gc))
				}
				if want := max(2, Knob("procs")); runtime.NumCPU() == 1 && want != runtime.GOMAXPROCS(0) {
					runtime.GOMAXPROCS(want)
				}
				began := time.Now()
				time.Sleep(20 * time.Millisecond)
				Time("oversleep", time.Since(began)-20*time.Millisecond)
			}
		}()
	}
}
