package trial

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// heatwaveLength is how long the same few meters send most of the points.
const heatwaveLength = 25 * time.Second

// line is one attempt to store a point.
type line struct {
	*entry
	voltage int
	warm    bool
	toggled uint64 // the extra fields in which it differs from its point's usual ones
}

func (l line) noteAttempt() {
	l.open[l.voltage]++
	l.offered = append(l.offered, l.fields())
}

// keepWriting sends batches to any router, without waiting for the answers.
func (t *trial) keepWriting() {
	for ; !t.quiet; t.Sleep(t.Between(0, 300*time.Millisecond)) {
		if t.resting {
			continue
		}
		t.sendBatch()
		if t.crowded {
			t.sendBurst()
		}
	}
}

func (t *trial) sendBatch() {
	var lines []line
	for range 1 + t.Random.IntN(t.maxBatch) {
		if e := t.nextPoint(); e != nil {
			lines = append(lines, line{entry: e, warm: t.Chance(0.5), toggled: t.toggles()})
			if t.Chance(0.03) {
				lines[len(lines)-1].voltage = 1
			}
		}
	}
	h := pick(t.World, t.with(cluster.Router)...)
	h.spawn(func() { _ = t.write(h, lines) })
}

// nextPoint draws a live, late, early or resent point, or one that lies right at a threshold.
func (t *trial) nextPoint() *entry {
	at, late := t.Now(), t.settings.LateWindow
	if t.varied {
		at -= at % int64(pick(t.World, 1, time.Millisecond, time.Second))
	}
	switch draw := t.Random.IntN(100); {
	case draw < 25 && len(t.ledger.all) > 0:
		return pick(t.World, t.ledger.all[max(0, len(t.ledger.all)-pick(t.World, 30, 400)):]...)
	case draw < 45:
		at -= int64(t.Between(0, t.ageLimit()+late/4))
	case draw < 52:
		at += int64(t.Between(0, t.settings.Lead+time.Second))
	case draw < 53:
		at += int64(t.Between(0, time.Minute))
	case draw < 60 && len(t.history.schemes) > 1:
		at = pick(t.World, t.history.schemes[max(1, len(t.history.schemes)-3):]...).Effective - t.Random.Int64N(2)
	}
	meter := t.Random.IntN(len(t.meters))
	if heatwave := 10 * int(t.Elapsed()/heatwaveLength); t.Chance(0.6) {
		meter = (heatwave + meter/5) % len(t.meters)
	}
	return t.pointOf(meter, at)
}

// ageLimit returns how old a point the cluster takes now. That is at least the limit of t.settings, since faults only lengthen the retention.
func (t *trial) ageLimit() time.Duration {
	if h := t.with(cluster.Router)[0]; h.up() {
		return max(t.settings.AgeLimit(), min(h.node.Agent.View().Settings.AgeLimit(), t.Elapsed()))
	}
	return t.settings.AgeLimit()
}

func (t *trial) newPoint(meter string, at int64) *entry {
	voltage := 225 + 10*t.Random.Float64()
	if t.Chance(0.95) {
		voltage = math.Round(10*voltage) / 10
	}
	return t.ledger.entry(identity{meter, at}, voltage)
}

// write sends lines through a router, records the outcome of each, and returns an error if any was refused.
func (t *trial) write(h *host, lines []line) (refused error) {
	var body []byte
	for _, l := range lines {
		body = fmt.Appendf(body, "reading,meter=%s voltage=%v,load=%v", l.meter, l.voltages[l.voltage], l.load)
		body = l.appendExtras(body)
		l.noteAttempt()
		if l.warm {
			body = fmt.Appendf(body, ",temperature=%v", temperature)
		}
		body = fmt.Appendf(body, " %d\n", l.time)
	}
	sent := t.Now()
	result := h.router.Write(body, time.Nanosecond)
	if len(result.Refused) > 0 && result.Refused[0].Detail == router.Miscounted {
		t.check(h.Name, errors.New("lost: a router has lines with no outcome"))
	}
	for i, l := range lines {
		outcome := point.Stored
		for _, refusal := range result.Refused {
			if refusal.Lines == nil || slices.Contains(slices.Collect(refusal.Lines.All()), uint32(i+1)) {
				outcome, refused = refusal.Reason, fmt.Errorf("%v was refused as %v: %s", l.identity, refusal.Reason, refusal.Detail)
			}
		}
		t.counts["points "+outcome.String()]++
		t.check(h.Name, t.judge(l, outcome, sent))
	}
	return refused
}

// judge holds a line's outcome against the true time and the other attempts at its point.
func (t *trial) judge(l line, outcome point.Outcome, sent int64) error {
	switch outcome {
	case point.Unavailable:
		return nil
	case point.Stored:
		if l.warm {
			l.warmed = min(l.warmed, t.Elapsed())
		}
		l.gain(l.fields(), t.Elapsed())
		return l.learn(l.voltage, t.Elapsed())
	}
	// Every other refusal says that this attempt stored nothing.
	l.open[l.voltage]--
	attempt := slices.Index(l.offered, l.fields())
	l.offered = slices.Delete(l.offered, attempt, attempt+1)
	if l.winner == l.voltage && l.open[l.voltage] == 0 {
		return fmt.Errorf("invented: %v is stored, though its only attempt was refused as %v", l.identity, outcome)
	}
	justified := outcome.Retryable()
	switch outcome {
	case point.Conflict:
		return l.learn(1-l.voltage, t.Elapsed())
	case point.Future:
		justified = l.time > sent
	case point.TooOld:
		justified = l.time < t.Now()-int64(t.settings.AgeLimit())+int64(clockSlack)
	}
	if !justified {
		return fmt.Errorf("refused: %v, sent at %s, was refused for good as %v", l.identity, clock(sent), outcome)
	}
	return nil
}

func (t *trial) liveLines() (lines []line) {
	for _, meter := range t.meters {
		if e := t.newPoint(meter, t.Now()); e != nil {
			lines = append(lines, line{entry: e})
		}
	}
	return lines
}

// writeEverywhere stores a live point of every meter through every router.
func (t *trial) writeEverywhere() error {
	for _, h := range t.with(cluster.Router) {
		if err := t.ask(h, func() error { return t.write(h, t.liveLines()) }); err != nil {
			return err
		}
	}
	return nil
}
