package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// lateWindow must cover a step of the clock. At the default, three years would take 100,000 steps.
	lateWindow = 6 * time.Hour
	// A history ends sealedAfter before the present, and stays hot that much longer. Otherwise the long late
	// window would leave a third of the last day unsealed, where the default leaves a seventieth.
	sealedAfter  = 8*time.Hour + 5*time.Minute
	hotRetention = 7*day + sealedAfter
	// rest lets each replica take its periodic checkpoint, after which it can seal its last points.
	rest = 60 * time.Second
	// ageEvery is how far retention may fall behind the clock.
	ageEvery = 40 * day
	// usualPartitions is the number that the random splits and merges hover around.
	usualPartitions = 16
	batchPoints     = 8000
	writers         = 16
	patience        = 5 * time.Minute
)

// builder replays a history into a real cluster, one step of the clock for each scheme change.
type builder struct {
	served
	clock   *clock
	control *member.Agent
	rng     *rand.Rand
	home    int // how many times the meters have moved together
}

func build(ctx context.Context, o options) error {
	o.shape.End = time.Now().Add(-sealedAfter).Truncate(time.Minute)
	r, err := newRecord(o.shape)
	if err != nil {
		return err
	}
	step := (time.Duration(r.Days) * day / time.Duration(r.Changes)).Truncate(time.Millisecond) + time.Millisecond
	if step > lateWindow-10*time.Minute {
		return fmt.Errorf("a step of %v does not fit the late window; ask for more changes", step)
	}
	// The cluster forms a little before its first point, since a floor can never step back.
	offset := time.Until(r.start()) - time.Hour
	c, err := local.Start(ctx, local.Config{
		Binary: o.binary, Dir: o.dir, Controls: 1, ClockOffset: offset,
		Settings: strings.Fields(fmt.Sprintf("--late-window=%v --hot-retention=%v --autopilot=false %s", lateWindow, hotRetention, o.settings)),
	})
	if err != nil {
		return err
	}
	defer c.Close()
	b := &builder{served: served{record: r, cluster: c}, clock: &clock{Real: sched.Real{ClockOffset: offset}}, rng: rand.New(rand.NewPCG(1, 2))}
	control, err := takeOverControl(c.WithRole(cluster.Control)[0], b.clock)
	if err != nil {
		return err
	}
	b.control = control.Agent
	if _, err := b.control.Fresh(time.Minute); err != nil {
		return err
	}
	b.clock.set(r.start())
	b.api, err = client.New(c.ClientConfig())
	if err != nil {
		return err
	}
	if err := b.replay(ctx, step); err != nil {
		return err
	}
	return errors.Join(b.describe(ctx), r.save(o.dir))
}

func (b *builder) replay(ctx context.Context, step time.Duration) error {
	began, aged := time.Now(), b.start()
	if err := b.age(ctx, aged); err != nil {
		return err
	}
	for from := b.start(); from.Before(b.End); from = from.Add(step) {
		// The change takes effect at the horizon, a moment after from, and its commit publishes the new time.
		to := from.Add(min(step, b.End.Sub(from)))
		b.clock.set(to)
		if _, err := b.api.Change(ctx, "", b.nextChange(from)); err != nil {
			return err
		}
		if err := b.write(ctx, from, to); err != nil {
			return err
		}
		if to.Sub(aged) >= ageEvery {
			if err := b.age(ctx, to); err != nil {
				return err
			}
			aged = to
			log.Printf("%4d of %d days after %v", to.Sub(b.start())/day, b.Days, time.Since(began).Round(time.Second))
		}
	}
	b.clock.set(b.End.Add(sealedAfter))
	if err := b.age(ctx, b.End.Add(sealedAfter)); err != nil {
		return err
	}
	time.Sleep(rest)
	var before float64
	return await("the last blocks to be sealed and merged", func() (bool, error) {
		time.Sleep(2 * time.Second)
		written, err := b.metric(ctx, "hot_written_bytes_total")
		still := written == before
		before = written
		return still, err
	})
}

// age waits for retention to reach the clock, and then for the stores to do the work. Control takes a leap for a
// silence of all nodes, until their next reports.
func (b *builder) age(ctx context.Context, now time.Time) error {
	err := await("retention to catch up", func() (bool, error) {
		return b.control.View().Clock.Aged >= now.UnixNano(), nil
	})
	if err != nil {
		return err
	}
	return await("the cluster to settle", func() (bool, error) {
		status, err := b.api.Status(ctx)
		if err != nil || !status.Settled {
			return false, err
		}
		lag, err := b.metric(ctx, "tiering_lag_seconds")
		return lag < float64(len(b.cluster.WithRole(cluster.Store)))*(day+time.Hour).Seconds(), err
	})
}

func await(what string, done func() (bool, error)) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if ok, err := done(); ok && err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("gave up waiting for %s", what), err)
		}
	}
}

// nextChange returns the change at a step of the clock. Where the meters are to stay, it moves the empty ids above them.
func (b *builder) nextChange(at time.Time) client.Change {
	const aboveAll = "s"
	open := b.control.View().Timeline.Current()
	all := slices.IndexFunc(open, func(p *timeline.Partition) bool { return p.Keys.Contains([]byte(meterID(0))) })
	switch id := client.PartitionID(open[all].ID); {
	case b.Homes == 0:
		return b.randomChange()
	case open[all].Keys.Contains([]byte(aboveAll)):
		return client.Change{Split: id, At: []string{aboveAll}}
	case int(at.Sub(b.start())/day)*b.Homes/b.Days > b.home:
		b.home++
		return client.Change{Move: id}
	}
	return client.Change{Move: client.PartitionID(open[len(open)-1].ID)}
}

func (b *builder) randomChange() client.Change {
	open := b.control.View().Timeline.Current()
	i := b.rng.IntN(len(open))
	id, cut := client.PartitionID(open[i].ID), meterID(b.rng.IntN(b.Meters))
	switch crowded := b.rng.IntN(2*usualPartitions) < len(open); {
	case len(open) > 2 && b.rng.IntN(3) == 0:
	case crowded && i+1 < len(open):
		return client.Change{Merge: []client.PartitionID{id, client.PartitionID(open[i+1].ID)}}
	default:
		for _, p := range open {
			if p.Keys.Contains([]byte(cut)) && p.Keys.Start != cut {
				return client.Change{Split: client.PartitionID(p.ID), At: []string{cut}}
			}
		}
	}
	return client.Change{Move: id}
}

// write sends the points of [from, to) as line protocol, a few meters a request.
func (b *builder) write(ctx context.Context, from, to time.Time) error {
	interval := b.OldInterval
	if b.End.Sub(to) < fullRateDays*day {
		interval = b.HotInterval
	}
	meters := max(1, batchPoints/int(to.Sub(from)/interval+1))
	return sched.Parallel(sched.Real{}, (b.Meters+meters-1)/meters, writers, func(batch int) error {
		lines := make([]byte, 0, 100*batchPoints)
		for meter := batch * meters; meter < min(b.Meters, (batch+1)*meters); meter++ {
			head := "reading,meter=" + meterID(meter)
			for stamp, values := range b.points(meter, from, to) {
				lines = appendLine(append(lines, head...), stamp, values)
			}
		}
		result, err := b.api.WriteLines(ctx, lines, client.Milliseconds)
		if err == nil && len(result.Refused) > 0 {
			err = fmt.Errorf("points from %v were refused: %v", from, result.Refused[0])
		}
		return err
	})
}

var fieldHeads = [3]string{" voltage=", ",load=", ",temperature="}

func appendLine(dst []byte, stamp int64, values [3]uint64) []byte {
	for field, scaled := range values {
		// Adding the unit keeps the leading zeros of the fraction, behind a 1 that becomes the point.
		unit := uint64(point.Pow10[fleet.Decimals[field]])
		dst = strconv.AppendUint(append(dst, fieldHeads[field]...), scaled/unit, 10)
		dot := len(dst)
		dst = strconv.AppendUint(dst, unit+scaled%unit, 10)
		dst[dot] = '.'
	}
	return append(strconv.AppendInt(append(dst, ' '), stamp/1e6, 10), '\n')
}
