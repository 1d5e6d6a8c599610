package main

import (
	"errors"
	"fmt"
	"io"
)

// table joins the two runs. One that was not made is nil.
type table struct{ fleet, life *result }

// cost returns a stage's nanoseconds a point in the heatwave, by the run that shows it truly.
func (t table) cost(st stage) float64 {
	switch {
	case !st.late:
		return t.fleet.costs[st.name]
	case st.name == queryStage:
		return t.life.costs[st.name] * t.life.rate / t.fleet.rate
	}
	return t.life.costs[st.name]
}

func (t table) print(out io.Writer, s *setup) {
	fmt.Fprint(out, "| Stage, ns a point | Whole fleet | Sped up | Steady state | Floor | Times the floor |\n|---|--:|--:|--:|--:|--:|\n")
	var steady, floor float64
	for _, st := range stages {
		var cost float64
		if t.fleet != nil && t.life != nil {
			cost = t.cost(st)
		}
		steady, floor = steady+cost, floor+st.floor
		printRow(out, st.name, t.fleet.costOf(st), t.life.costOf(st), cost, st.floor)
	}
	printRow(out, "**Sum**", t.fleet.costOf(stages...), t.life.costOf(stages...), steady, floor)
	fmt.Fprintln(out)
	for _, r := range []*result{t.fleet, t.life} {
		if r != nil {
			fmt.Fprintf(out, "The %s run: %.2f M points/s, worst p99 %.0f ms, %.1f B written and %.1f B read a point, %.2f ms a query.\n",
				r.name, r.rate/1e6, r.WorstWindowP99, r.written, r.read, r.costs[queryStage]*r.rate/1e6/s.queryRate)
			r.printFiles(out)
			r.sent.print(out)
		}
	}
	fmt.Fprintf(out, "Memory: %.0f resident bytes a meter, which leave %.1f GiB for the page cache.\n", s.meterBytes, s.freeBytes()/(1<<30))
	if steady > 0 {
		fmt.Fprintf(out, "Steady state: %.0f points a CPU-second, so the heatwave needs %.2f cores.\n", 1e9/steady, steady*t.fleet.rate/1e9)
	}
}

func printRow(out io.Writer, name string, fleet, life, steady, floor float64) {
	cell := func(format string, value float64) string {
		if value == 0 {
			return ""
		}
		return fmt.Sprintf(format, value)
	}
	fmt.Fprintf(out, "| %s | %s | %s | %s | %.0f | %s |\n", name, cell("%.0f", fleet), cell("%.0f", life), cell("%.0f", steady), floor, cell("%.1f", steady/floor))
}

func (r *result) costOf(some ...stage) (sum float64) {
	for i := 0; r != nil && i < len(some); i++ {
		sum += r.costs[some[i].name]
	}
	return sum
}

// missingStages names those that took no time. They did not run, or their functions have been renamed.
func (t table) missingStages() (err error) {
	for _, st := range stages {
		if t.life != nil && t.life.costs[st.name] == 0 {
			err = errors.Join(err, fmt.Errorf("no time went to the stage %q", st.name))
		}
	}
	return err
}

func (r *result) printFiles(out io.Writer) {
	fmt.Fprint(out, "Its new files, in bytes a point over all copies:")
	for _, kind := range fileKinds {
		fmt.Fprintf(out, " %s %.1f.", kind.name, r.filed[kind.name])
	}
	fmt.Fprintln(out)
}
