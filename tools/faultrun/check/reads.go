package check

import (
	"fmt"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// checkReads first learns from every raw row, since a point that one read showed binds all later ones.
func (c *checker) checkReads() {
	for i := range c.Reads {
		read := &c.Reads[i]
		// A replica also holds the meters of other runs.
		read.Rows = slices.DeleteFunc(read.Rows, func(row record.Row) bool {
			return read.Asked.Partition != 0 && !strings.HasPrefix(row.Meter, c.Prefix)
		})
		for _, row := range read.Rows {
			if row.End == 0 {
				c.learnFrom(read, row)
			}
		}
	}
	// The ledger no longer changes, so the reads can be shared out.
	var working sync.WaitGroup
	parts := make([]checker, runtime.GOMAXPROCS(0))
	for n := range parts {
		parts[n] = checker{c.Record, newReport(), c.ledger, c.partitions}
		working.Go(func() {
			for i := n; i < len(c.Reads); i += len(parts) {
				parts[n].checkRead(&c.Reads[i])
			}
		})
	}
	working.Wait()
	for _, part := range parts {
		c.add(part.Report)
	}
}

func about(read *record.Read) string {
	return fmt.Sprintf("%s, asked %+v", describe(read.Call), read.Asked)
}

func (c *checker) learnFrom(read *record.Read, row record.Row) {
	for _, p := range c.ledger.between(row.Meter, row.Time, row.Time+1) {
		for field, cell := range row.Cells() {
			if cell.Value != 0 && !p.learn(field, cell.Value, read.End) {
				c.fail(FirstStands, "%v reads as %v in %s", p, cell.Value, about(read))
			}
		}
	}
}

func (c *checker) checkRead(read *record.Read) {
	notHere := read.Status == http.StatusNotFound && read.Asked.Partition != 0
	if !notHere && !slices.Contains([]int{0, http.StatusOK, http.StatusServiceUnavailable}, read.Status) {
		c.fail(WellFormed, "%s: %s", about(read), read.Error)
	}
	switch {
	case read.Status == http.StatusOK && read.Complete:
		c.Seen["answers complete"]++
	case read.Status == http.StatusOK && len(read.Lost) > 0:
		c.Seen["answers that declare a loss"]++
	default:
		c.Seen["answers failed"]++
		return
	}
	if read.URL == record.Restored {
		c.Seen["backups restored"]++
	}
	c.Seen["rows of "+string(read.Asked.Kind)] += len(read.Rows)
	shown := map[*point]bool{}
	for i, row := range read.Rows {
		if i > 0 && !follows(read.Asked.Kind, read.Rows[i-1], row) {
			c.fail(Once, "%+v follows %+v in %s", row, read.Rows[i-1], about(read))
		}
		if !isAskedFor(read, i) {
			c.fail(Once, "%+v is not asked for in %s", row, about(read))
		}
		for _, p := range c.checkRow(read, row) {
			shown[p] = true
		}
	}
	owed := c.owedByRouter
	if read.Asked.Partition != 0 {
		owed = c.owedByReplica
	}
	for _, p := range owed(read) {
		if p.mustExist(read) && !shown[p] && !c.mayOmit(read, p) {
			c.fail(Durable, "%v is missing from %s", p, about(read))
		}
	}
}

// owedByRouter checks the range that an answer states, and returns the points in it.
func (c *checker) owedByRouter(read *record.Read) []*point {
	bucket, hotFrom := int64(c.Settings.ColdBucket), read.End-int64(c.Settings.HotRetention)+clockSlack
	rounded := func(asked, stated, outward int64) bool {
		return outward == 0 || asked < hotFrom && stated%bucket == 0 && outward > 0 && outward < bucket
	}
	if !rounded(read.Asked.From, read.From, read.Asked.From-read.From) || !rounded(read.Asked.To, read.To, read.To-read.Asked.To) {
		c.fail(WellFormed, "%s states the range %d to %d", about(read), read.From, read.To)
	}
	if read.RetainedFrom > read.End-int64(c.Settings.ColdRetention)+clockSlack {
		c.fail(Retention, "%s has nothing before %s", about(read), clock(read.RetainedFrom))
	}
	return c.pointsOf(read.Asked.Prefix, max(read.From, read.RetainedFrom), read.To)
}

// earliest returns the time before which an answer may have no point. A restore lengthens a cold retention that is as short as a run's.
func (c *checker) earliest(read *record.Read) int64 {
	if c.lengthenedBefore(read.End) || read.URL == record.Restored {
		return read.From
	}
	return max(read.From, read.RetainedFrom)
}

// lengthenedBefore reports whether the cold retention may have grown by some time.
func (c *checker) lengthenedBefore(at int64) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool { return f.Lengthened && f.Start < at })
}

// owedByReplica returns the partition's points that are too young to have gone cold.
func (c *checker) owedByReplica(read *record.Read) []*point {
	c.Seen["replicas audited"]++
	young := c.pointsOf(c.Prefix, read.End-int64(c.Settings.HotRetention)+clockSlack, math.MaxInt64)
	partition := c.partitions[read.Asked.Partition]
	return slices.DeleteFunc(young, func(p *point) bool { return !partition.Holds(p.meter, p.time) })
}

func (c *checker) pointsOf(prefix string, from, to int64) (points []*point) {
	for _, meter := range c.ledger.meters {
		if strings.HasPrefix(meter, prefix) {
			points = append(points, c.ledger.between(meter, from, to)...)
		}
	}
	return points
}

// checkRow returns the points that the row answers for.
func (c *checker) checkRow(read *record.Read, row record.Row) []*point {
	kind := read.Asked.Kind
	switch kind {
	case record.Meters:
		return c.checkListed(read, row)
	case record.Prometheus:
		return c.checkMarkSum(read, row)
	}
	from, to := max(row.Time, c.earliest(read)), min(max(row.End, row.Time+1), read.To)
	if id := read.Asked.Partition; id != 0 {
		if from, to = row.Time, row.Time+1; !c.partitions[id].Holds(row.Meter, row.Time) {
			c.fail(Placed, "%s at %s is under %+v on %s", row.Meter, clock(row.Time), c.partitions[id], describe(read.Call))
		}
	}
	points := c.ledger.between(row.Meter, from, to)
	if kind == record.Aggregate && !read.Asked.ByMeter {
		points = c.pointsOf(read.Asked.Prefix, from, to)
	} else if from >= to || !strings.HasPrefix(row.Meter, read.Asked.Prefix) {
		c.fail(Once, "%+v is outside %s", row, about(read))
	}
	switch {
	case row.End == 0:
		c.Seen["rows raw"]++
		c.checkRaw(read, row, points)
		return points
	case kind == record.Aggregate, kind == record.Band, kind == record.Top:
		c.Seen["rows aggregated"]++
	default:
		if c.Seen["rows cold"]++; row.End > read.End-int64(c.Settings.HotRetention)+clockSlack {
			c.fail(Retention, "%+v is a summary already in %s", row, about(read))
		}
	}
	if problem := c.summaryProblem(read, row, points); problem != "" {
		c.fail(Summaries, "%s in %+v of %s", problem, row, about(read))
	}
	return points
}

func (c *checker) checkRaw(read *record.Read, row record.Row, points []*point) {
	if len(points) == 0 {
		c.fail(OnlySent, "%+v was never sent, and is in %s", row, about(read))
		return
	}
	for field, cell := range row.Cells() {
		if p := points[0]; cell.Value == 0 && p.mustShow(field, read) {
			c.fail(Durable, "%v lacks its %s in %s", p, record.Fields[field], about(read))
		} else if cell.Value != 0 && !slices.Contains(p.mayShow(field, read.End), cell.Value) {
			c.fail(OnlySent, "%v has the %s %v in %s", p, record.Fields[field], cell.Value, about(read))
		}
	}
}
