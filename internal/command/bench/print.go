package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

func count[N int | int64 | float64](n N) string { return humanize.Comma(int64(n)) }

func size(bytes float64) string { return humanize.IBytes(uint64(bytes)) }

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, longest %.1f ms (%s)", p.P50, p.P99, p.Max, count(p.Count))
}

// sheet prints labelled lines.
type sheet struct{ out io.Writer }

func (s sheet) line(label, format string, args ...any) {
	fmt.Fprintf(s.out, "%-10s "+format+"\n", append([]any{label}, args...)...)
}

// Print writes the report for people to read.
func (r *Report) Print(out io.Writer) {
	s := sheet{out}
	r.printWrites(s)
	label := "Queries"
	for _, name := range slices.Sorted(maps.Keys(r.Queries.Waits)) {
		s.line(label, "%-21s %s", name, r.Queries.Waits[name])
		label = ""
	}
	if u := r.Servers; u.Processes > 0 {
		s.line("Servers", "%d processes, %.1f CPU-seconds, at most %.2f cores and %s", u.Processes, u.CPUSeconds, u.PeakCores, size(u.PeakResident))
		s.line("", "%s points a CPU-second, %.0f bytes of memory a meter, %.2f hot bytes a point and replica",
			count(r.PointsPerCPUSecond), u.PeakResident/float64(r.Config.Fleet.Meters), r.HotBytesPerPoint)
		if u.PeakArrears > 0 {
			s.line("", "background work was at most %.1f s overdue, and %.1f s at the end", u.PeakArrears, u.Arrears)
		}
		if u.FailedScrapes > 0 {
			s.line("", "%d readings of metrics failed, so these may be too low", u.FailedScrapes)
		}
	}
	r.printAudit(s)
}

// A generator that is busier than maxGeneratorBusy on average falls behind in a heatwave.
const maxGeneratorBusy = 0.6

func (r *Report) printWrites(s sheet) {
	w := r.Writes
	s.line("Writes", "%s points of %s meters in %.1f s, %s a second; the generator used %.1f cores",
		count(w.Points), count(r.Config.Fleet.Meters), w.Seconds, count(ratio(float64(w.Points), w.Seconds)), w.GeneratorCores)
	if w.GeneratorBusy > maxGeneratorBusy {
		s.line("", "that is %.0f%% of its CPUs, so it may have caused the waits itself; give it more", 100*w.GeneratorBusy)
	}
	if w.HeatRate > 0 {
		s.line("", "%s a second in the heatwave", count(w.HeatRate))
	}
	if len(w.Retried) > 0 {
		s.line("", "retried: %s", strings.Trim(strings.TrimPrefix(fmt.Sprint(w.Retried), "map"), "[]"))
	}
	s.line("Waits", "%s", w.Waits)
	if len(w.Windows) > 0 {
		s.line("", "worst p99 of a %s window: %.1f ms", Window, r.WorstWindowP99)
	}
	if r.Config.Warmup > 0 {
		s.line("", "the first %s are left out", r.Config.Warmup)
	}
	if len(r.Cutovers) > 0 {
		s.line("", "worst p99 at %d cutovers: %.1f ms", len(r.Cutovers), r.WorstCutoverP99)
	}
	w.Backlog.print(s, false)
	w.Resent.print(s, true)
	if w.BacklogWaits.Count > 0 {
		s.line("", "its own requests: %s", w.BacklogWaits)
	}
}

func (d *Delivery) summary(again bool) string {
	verb := "arrived"
	if again {
		verb = "were sent again"
	}
	return fmt.Sprintf("%s points of backlog %s in %.1f s, %s a second", count(d.Points), verb, d.Seconds, count(ratio(float64(d.Points), d.Seconds)))
}

func (d *Delivery) print(s sheet, again bool) {
	if d.Points == 0 {
		return
	}
	s.line("Backlog", "%s", d.summary(again))
	if d.CPUSeconds > 0 {
		s.line("", "about %.1f CPU-seconds beyond the live fleet's, %s points for each", d.CPUSeconds, count(float64(d.Points)/d.CPUSeconds))
	}
	if d.LiveWaits.Count > 0 {
		s.line("", "live waits meanwhile: %s", d.LiveWaits)
	}
	if d.BesideLive < d.Points {
		s.line("", "only %d%% of it came beside the live fleet; a longer --duration covers more", 100*d.BesideLive/d.Points)
	}
}

func (r *Report) printAudit(s sheet) {
	a, scope := r.Audit, "every meter"
	if a.Share < 1 {
		scope = fmt.Sprintf("a sample: %g%% of the meters and partitions", 100*a.Share)
	}
	s.line("Audit", "%s; %s points read back raw and %s in summaries", scope, count(a.Queries.RawPoints), count(a.Queries.SummarizedPoints))
	s.line("", "%s points checked in place on %s replicas", count(a.Replicas.Placed), count(a.ReplicasRead))
	if a.ReplicasDown > 0 {
		s.line("", "%d replicas were not read, because their store is down", a.ReplicasDown)
	}
	if a.Queries.Expired > 0 {
		s.line("", "%s points were past the cold retention", count(a.Queries.Expired))
	}
	if len(r.Broken) == 0 {
		s.line("", "clean: nothing lost, doubled, misplaced, altered or stale")
	}
	for _, line := range slices.Concat(r.Broken, r.Findings().Examples) {
		s.line("FAILED", "%s", line)
	}
}

// PrintVerdict says whether the run counts, and gives the number if it has one.
func (r *Report) PrintVerdict(out io.Writer) {
	s := sheet{out}
	for _, gate := range r.Missed {
		s.line("MISSED", "%s", gate)
	}
	switch {
	case r.Err() != nil:
		s.line("Result", "the run does not count")
	case r.Number > 0:
		s.line("Result", "%s points a second for each of %g cores", count(r.Number), r.Config.Cores)
	default:
		s.line("Result", "the run passed at %s points a second", count(r.Rate))
	}
}
