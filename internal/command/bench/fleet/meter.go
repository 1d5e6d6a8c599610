package fleet

import (
	"encoding/binary"
	"encoding/hex"
	"iter"
	"time"
)

const (
	// A key orders ids. With a meter's number it fits one uint64.
	keyBits   = 36
	meterBits = 64 - keyBits
	keyDigits = 9
	// One meter in busyEvery reports fifteen times as often as the rest.
	busyEvery = 4096
)

// Meter is one meter of a fleet.
type Meter struct {
	fleet  *Fleet
	squad  *squad
	number int
	seed   uint64
	// phase is the stamp of slot 0 before jitter, in Unix milliseconds.
	phase       int64
	busy, flaky bool
}

// Report is one point of a meter.
type Report struct {
	Meter *Meter
	slot  int64
}

func (f *Fleet) meter(s *squad, number int) Meter {
	m := Meter{fleet: f, squad: s, number: number, seed: draw(f.config.Seed, saltMeter, int64(number))}
	// A collector gathers a batch over one slot.
	m.phase = f.start + s.phase - int64(s.first+s.count-1-number)*f.slot/int64(s.count)
	if s.aligned {
		m.phase = f.start
	}
	m.busy = m.seed%busyEvery == 0
	// A collector with a backlog has no other delays.
	m.flaky = !m.busy && !s.backlogged && fraction(m.seed) < f.config.LateShare
	return m
}

// key rises with the meter's id. Its order is unrelated to the order of reporting.
func (m *Meter) key() uint64 {
	if config := &m.fleet.config; config.Scattered {
		return permute(uint64(m.number), 1<<keyBits, draw(config.Seed, saltKey, 0))
	}
	c := m.squad.collector
	return uint64(c.first) + permute(uint64(m.number-c.first), uint64(c.size), c.seed)
}

// AppendID appends the id: r04/c0123/000012345 if regional, else hexadecimal
// digits. A longer id ends in random digits; a shorter one loses some of its head.
func (m *Meter) AppendID(dst []byte) []byte {
	config := &m.fleet.config
	dst = append(dst, config.IDPrefix...)
	end := len(dst) + config.IDBytes
	if config.Scattered {
		dst = appendHex(dst, m.key()<<meterBits)[:len(dst)+keyDigits]
	} else {
		prefix := m.squad.prefix
		dst = append(dst, prefix[:min(len(prefix), config.IDBytes-keyDigits)]...)
		dst = appendDigits(dst, m.key(), keyDigits)
	}
	for n := int64(0); len(dst) < end; n++ {
		dst = appendHex(dst, draw(m.seed, saltFiller, n))
	}
	return dst[:end]
}

// ID returns the meter's id.
func (m *Meter) ID() string { return string(m.AppendID(make([]byte, 0, 2*MaxIDBytes))) }

// Neighbourhood returns a prefix of the id that about ten meters share.
func (m *Meter) Neighbourhood() string {
	config := &m.fleet.config
	length := min(len(m.squad.prefix)+keyDigits, config.IDBytes) - 1
	if config.Scattered {
		length = 1
		for sharing := config.Meters / 16; sharing > 40; sharing /= 16 {
			length++
		}
	}
	return m.ID()[:len(config.IDPrefix)+length]
}

func appendHex(dst []byte, x uint64) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], x)
	return hex.AppendEncode(dst, raw[:])
}

func appendDigits(dst []byte, x uint64, width int) []byte {
	dst = append(dst, "000000000"[:width]...)
	for i := len(dst) - 1; x > 0; i-- {
		dst[i], x = '0'+byte(x%10), x/10
	}
	return dst
}

// Reports yields, in time order, the reports stamped in [from, to) that some
// batch carries, each with that batch. Times are Unix nanoseconds.
func (m *Meter) Reports(from, to int64) iter.Seq2[Report, BatchID] {
	return func(yield func(Report, BatchID) bool) {
		f, s, step := m.fleet, m.squad, int64(slotsPerTick)
		if m.busy {
			step = 1
		}
		earliest := (s.firstTick - f.maxDelayTicks - ticksPerInterval) * slotsPerTick
		first := max(earliest, floorDiv(from/1e6-m.phase-f.jitter, f.slot))
		last := min(s.endTick*slotsPerTick, floorDiv(to/1e6-m.phase+f.jitter, f.slot))
		for slot := ceilDiv(first, step) * step; slot <= last; slot += step {
			if !m.busy && !f.sends(s, slot/slotsPerTick) {
				continue
			}
			report := Report{m, slot}
			tick := m.arrival(slot)
			for !f.sends(s, tick) {
				tick++
			}
			carried := tick >= s.firstTick && tick < s.endTick
			if stamp := report.Stamp(); carried && stamp >= from && stamp < to && !yield(report, f.batchID(s, tick)) {
				return
			}
		}
	}
}

// arrival is the tick by which the collector has the report of a slot.
func (m *Meter) arrival(slot int64) int64 {
	tick := ceilDiv(slot, slotsPerTick)
	if m.flaky {
		tick += below(draw(m.seed, saltDelay, slot), m.fleet.maxDelayTicks+1)
	}
	return tick
}

// Key tells a report from all others of its fleet.
func (r Report) Key() uint64 { return uint64(r.slot)<<meterBits | uint64(r.Meter.number) }

// Stamp is the report's time in Unix nanoseconds, a whole number of milliseconds.
func (r Report) Stamp() int64 {
	m, f := r.Meter, r.Meter.fleet
	stamp := m.phase + r.slot*f.slot
	if f.jitter > 0 {
		stamp += below(draw(m.seed, saltJitter, r.slot), 2*f.jitter+1) - f.jitter
	}
	return stamp * int64(time.Millisecond)
}
