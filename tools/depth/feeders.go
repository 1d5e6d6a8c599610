package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/procfs"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// longFeeder is the feeder that has --listed scattered meters. The other meters are scattered over --feeders others.
const longFeeder = "L"

func (o options) feederOf(f *forgery, meter int) string {
	if meter < f.Meters && meter*o.listed%f.Meters < o.listed {
		return longFeeder
	}
	return "F" + strconv.FormatUint(scatter(meter)%uint64(o.feeders), 10)
}

func scatter(n int) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(n))) >> 1
}

// flowOf returns what the summary of a meter's bucket keeps of its load.
func (w *groupWriter) flowOf(meter int, start int64) point.Flow {
	place, first := placeOf(meter, start), start+phaseOf(meter)
	loads := w.columns[meter%patterns].values[load][place*bucketReports:][:bucketReports]
	held := w.buckets[meter%patterns][place].sum[load] - w.lastLoad(meter, start+bucketWidth)
	return point.Flow{
		Ends: [4]point.Reading{{Time: first, Value: loads[0]}, {Time: first + bucketWidth - reportGap, Value: loads[bucketReports-1]}}, Known: 2,
		Gain: point.FromDecimal(held*reportGap/int64(time.Second), fleet.Decimals[load]), Loss: point.Zero,
	}
}

// lastLoad returns the last that a meter reports before the end of a bucket.
func (f *forgery) lastLoad(meter int, end int64) int64 {
	return int64(f.reports[meter%patterns][(placeOf(meter, end-bucketWidth)+1)*bucketReports-1][load])
}

// energy returns a meter's in a range of whole buckets, with none of the database's code.
func (f *forgery) energy(meter int, from, to int64) float64 {
	const hold = 3 * bucketWidth
	sum, phase := f.total(meter, from, to), phaseOf(meter)
	area, stretches := float64(sum.sum[load])*float64(reportGap), [][2]int64{{f.Start, f.Below}, {f.HotFrom, f.endOf(meter)}}
	if f.Below == f.HotFrom {
		stretches = [][2]int64{{f.Start, f.endOf(meter)}}
	}
	for _, kept := range stretches {
		if a, b := max(from, kept[0]), min(to, kept[1]); a < b {
			if area -= float64(f.lastLoad(meter, b) * phase); a > kept[0] {
				area += float64(f.lastLoad(meter, a) * phase)
			}
		}
		if kept[0] < kept[1] {
			area += float64(f.lastLoad(meter, kept[1])) * float64(max(0, min(to, kept[1]-reportGap+phase+hold)-max(from, kept[1])))
		}
	}
	return area / float64(time.Hour) / math.Pow10(fleet.Decimals[load])
}

// askByFeeder labels a forged cluster's meters, and then times and checks questions by feeder through each interface.
func askByFeeder(ctx context.Context, o options, s *served, f *forgery) error {
	if err := s.importLabels(ctx, o, f); err != nil {
		return err
	}
	questions := slices.DeleteFunc(f.feederQuestions(), func(q *feederQuestion) bool { return !o.only.MatchString(q.name) })
	meters := map[string][]int{}
	for meter := range f.Meters {
		feeder := o.feederOf(f, meter)
		meters[feeder] = append(meters[feeder], meter)
	}
	for _, q := range questions {
		q.workOut(f, meters)
	}
	if err := s.askEach(ctx, o, questions); err != nil || !o.besideWrites {
		return err
	}
	writes, err := s.startWrites(ctx, o)
	if err != nil {
		return err
	}
	fmt.Println("Beside the writes:")
	began := time.Now()
	if err = s.askEach(ctx, o, questions); err == nil && time.Since(began) > o.lasts {
		err = errors.New("the writes ended before the questions did; give a longer --for")
	}
	return errors.Join(err, writes.Wait())
}

func (s *served) askEach(ctx context.Context, o options, questions []*feederQuestion) (err error) {
	fmt.Println(costHead)
	for through := range strings.SplitSeq(o.through, ",") {
		for i := 0; i < len(questions) && err == nil && slices.Contains([]string{"http", "command", "go"}, through); i++ {
			err = questions[i].ask(ctx, s, o, through)
		}
	}
	return err
}

// importLabels gives five labels to each meter, and to further ones that never report. The rows come in no order.
func (s *served) importLabels(ctx context.Context, o options, f *forgery) error {
	if o.keepLabels {
		return nil
	}
	in, out := io.Pipe()
	defer in.Close()
	meters := max(f.Meters, o.labelled)
	go func() {
		const prime = 2_147_483_647
		table := bufio.NewWriter(out)
		fmt.Fprintln(table, "meter,from,feeder,transformer,substation,region,tariff")
		for i := range meters {
			meter := i * prime % meters
			id, n := f.id(meter%f.Meters), scatter(meter)
			if meter >= f.Meters {
				id = fmt.Sprintf("x%013d", meter*prime%1e13)
			}
			fmt.Fprintf(table, "%s,,%s,T%d,S%d,R%d,tariff %d\n", id, o.feederOf(f, meter), n%uint64(40*o.feeders), n%2000, n%regions, n>>40%7)
		}
		out.CloseWithError(table.Flush())
	}()
	command, began := exec.CommandContext(ctx, o.binary, "labels", "import", "-", "--replace", "--url", s.cluster.RouterURLs()[0]), time.Now()
	command.Stdin, command.Stderr = in, os.Stderr
	err := command.Run()
	fmt.Printf("Importing the labels of %d meters took %.1f s. Peak memory in MB:", meters, time.Since(began).Seconds())
	for _, p := range s.cluster.Processes() {
		process, procErr := procfs.NewProc(p.PID())
		status, statusErr := process.NewStatus()
		err = errors.Join(err, procErr, statusErr)
		fmt.Printf(" %s %d", p.Name, status.VmHWM/1e6)
	}
	fmt.Println()
	return err
}

type feederCell struct {
	feeder string
	time   int64
}

// feederQuestion is one about energy, or with no Step one about silent meters. want has the value or the silent meters of each row.
type feederQuestion struct {
	name string
	client.Query
	want map[feederCell]float64
}

func (f *forgery) feederQuestions() []*feederQuestion {
	question := func(name string, from, to, step int64, feeders ...string) *feederQuestion {
		q := client.Query{From: time.Unix(0, from), To: time.Unix(0, to), Step: time.Duration(step), By: []string{"feeder"}, Prefix: "r"}
		if step > 0 {
			q.Fields = []string{fieldNames[load]}
		}
		if len(feeders) > 0 {
			q.Labels, q.Prefix = map[string][]string{"feeder": feeders}, ""
		}
		return &feederQuestion{name: name, Query: q}
	}
	return []*feederQuestion{
		question("every feeder, last hour by 5 minutes", f.Sealed-hourWidth, f.Sealed, bucketWidth),
		question("silent meters by feeder", f.HotFrom, f.Sealed, 0),
		question("one feeder, hot day by 15 minutes", f.Sealed-dayWidth, f.Sealed, 3*bucketWidth, longFeeder),
		question("one feeder, cold day by 15 minutes", f.Below-2*dayWidth, f.Below-dayWidth, 3*bucketWidth, longFeeder),
		question("one feeder, cold year by day", f.Below-365*dayWidth, f.Below, dayWidth, longFeeder),
	}
}

func (q *feederQuestion) since() time.Time { return q.To.Add(-time.Duration(bucketWidth)) }

// workOut sets want from the meters of each feeder.
func (q *feederQuestion) workOut(f *forgery, meters map[string][]int) {
	feeders := slices.Collect(maps.Keys(meters))
	if q.Labels != nil {
		feeders = q.Labels["feeder"]
	}
	var mu sync.Mutex
	q.want = map[feederCell]float64{}
	_ = sched.Parallel(sched.Real{}, len(feeders), runtime.NumCPU(), func(i int) error { // It cannot fail.
		cells := q.cellsOf(f, feeders[i], meters[feeders[i]])
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(q.want, cells)
		return nil
	})
}

func (q *feederQuestion) cellsOf(f *forgery, feeder string, meters []int) map[feederCell]float64 {
	from, to, step, cells := q.From.UnixNano(), q.To.UnixNano(), int64(q.Step), map[feederCell]float64{}
	if step == 0 {
		for _, meter := range meters {
			cells[feederCell{feeder: feeder}] += float64(min(1, f.Sealed-f.endOf(meter)))
		}
		return cells
	}
	for t := point.AlignDown(from, step); t < to; t += step {
		var energy float64
		for _, meter := range meters {
			energy += f.energy(meter, max(t, from), min(t+step, to))
		}
		cells[feederCell{feeder, t}] = energy / q.Step.Hours()
	}
	return cells
}

func (q *feederQuestion) ask(ctx context.Context, s *served, o options, through string) error {
	asked, column, got := fleetQuestion{path: "total", parameters: q.Values()}, "value", map[feederCell]float64{}
	asked.parameters["from"], asked.parameters["to"] = []string{rfc3339(q.From.UnixNano())}, []string{rfc3339(q.To.UnixNano())}
	if q.Step == 0 {
		asked.path, asked.parameters["since"], column = "silent", []string{rfc3339(q.since().UnixNano())}, "silent"
	}
	cost, err := s.timed(ctx, o, func(spool *os.File) (_ func() error, err error) {
		if through == "go" {
			err = q.throughClient(ctx, s.api, got)
		} else {
			_, err = interfaces[through](ctx, asking{served: s, binary: o.binary, fleetQuestion: asked, spool: spool})
		}
		return func() error { return readCells(spool, column, got) }, err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", q.name, err)
	}
	fmt.Printf("| %s | %s | %d | %s |\n", q.name, through, len(got), cost)
	for _, cell := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(q.want)) {
		if math.Abs(got[cell]-q.want[cell]) > 1e-9*q.want[cell] {
			return fmt.Errorf("%w: %+v has %v, not %v", errWrong, cell, got[cell], q.want[cell])
		}
	}
	return nil
}

// readCells takes one column of an answer in CSV.
func readCells(spool *os.File, column string, got map[feederCell]float64) error {
	rows, err := csv.NewReader(io.NewSectionReader(spool, 0, math.MaxInt64)).ReadAll()
	for i := 1; i < len(rows); i++ {
		cell := feederCell{feeder: rows[i][0]}
		if t, err := time.Parse(time.RFC3339, rows[i][1]); err == nil {
			cell.time = t.UnixNano()
		}
		got[cell], _ = strconv.ParseFloat(rows[i][slices.Index(rows[0], column)], 64) // What is no number differs from the truth.
	}
	return err
}

func (q *feederQuestion) throughClient(ctx context.Context, api *client.Client, got map[feederCell]float64) error {
	if q.Step == 0 {
		counts, err := api.SilentBy(ctx, q.Query, q.since())
		return eachRow(counts, err, func(row client.Silence) { got[feederCell{feeder: row.Labels["feeder"]}] = float64(row.Silent) })
	}
	loads, err := api.Total(ctx, q.Query)
	return eachRow(loads, err, func(row client.Energy) { got[feederCell{row.Labels["feeder"], row.Time.UnixNano()}] = row.Value })
}

func eachRow[T any](report client.Report[T], err error, visit func(T)) error {
	if err != nil {
		return err
	}
	for report.Next() {
		visit(report.Row())
	}
	return report.Err()
}
