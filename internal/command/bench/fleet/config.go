// Package fleet simulates smart meters and their collectors. Every id, stamp,
// value and delay is a pure function of the seed, so a fleet of any size keeps
// no state for a meter, and an auditor can work out any point again.
package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Limits of a Config.
const (
	MaxMeters      = 1 << meterBits
	MinIDBytes     = 10
	MaxIDBytes     = 128
	MaxBatchPoints = 100_000
	// maxBatches bounds the schedule, which is held in memory.
	maxBatches = 100_000_000
)

// Config describes a fleet and its traffic. Offsets count from Start.
type Config struct {
	Seed     uint64        `json:"seed"`
	Meters   int           `json:"meters"`
	Start    time.Time     `json:"start"`
	Duration time.Duration `json:"duration_ns"`
	// Interval is the time between an ordinary meter's reports.
	Interval time.Duration `json:"interval_ns"`

	// Scattered ids say nothing about a meter's region or collector.
	Scattered bool   `json:"scattered"`
	IDBytes   int    `json:"id_bytes"`
	IDPrefix  string `json:"id_prefix"`

	// BatchPoints is the size of a request. Zero gives collectors' traffic: uneven senders that each flush 15 times an
	// interval, on average 100 points.
	BatchPoints int `json:"batch_points"`
	// Shuffle gives each batch an order of its own. Otherwise batches are in time order.
	Shuffle bool `json:"shuffle"`
	// Jitter moves each stamp by up to this much either way.
	Jitter       time.Duration `json:"jitter_ns"`
	LongDecimals bool          `json:"long_decimals"`

	// AlignedShare of the collectors have meters that are all read on the same instants. Their batches still go in turn.
	AlignedShare float64 `json:"aligned_share,omitempty"`
	// LateShare of the meters deliver each report up to MaxDelay late.
	LateShare float64       `json:"late_share"`
	MaxDelay  time.Duration `json:"max_delay_ns"`
	// ReplayShare of the batches are sent a second time.
	ReplayShare float64 `json:"replay_share"`

	// One region, with HeatShare of the meters, reports three times as often from HeatAt for HeatFor.
	HeatShare float64       `json:"heat_share"`
	HeatAt    time.Duration `json:"heat_at_ns"`
	HeatFor   time.Duration `json:"heat_for_ns"`
	// From SurgeAt, unless it is zero, every region does.
	SurgeAt time.Duration `json:"surge_at_ns"`

	// A tenth of the collectors are cut off for Backlog, until BacklogAt. They
	// then send what they held as fast as it is taken, but over at least BacklogDrain.
	Backlog      time.Duration `json:"backlog_ns"`
	BacklogAt    time.Duration `json:"backlog_at_ns"`
	BacklogDrain time.Duration `json:"backlog_drain_ns"`
	// BacklogByMeter has them send one meter's backlog after another's, and not all in order of time.
	BacklogByMeter bool `json:"backlog_by_meter"`
	// BacklogResent has them send all of it a second time, in other requests. What falls within the run is first sent on time.
	BacklogResent bool `json:"backlog_resent"`
}

// Defaults is the traffic of a real fleet in large requests, with no heatwave.
func Defaults() Config {
	return Config{
		Seed: 1, Meters: 1_000_000, Duration: 90 * time.Second, Interval: 15 * time.Second,
		IDBytes: 19, BatchPoints: 5000, LateShare: 0.015, MaxDelay: 10 * time.Minute,
		ReplayShare: 0.005, HeatShare: 0.25,
	}
}

// Check names the first value that no fleet can have.
func (c Config) Check() error {
	const grain = slotsPerInterval * time.Millisecond
	switch {
	case c.Meters < 1 || c.Meters > MaxMeters:
		return fmt.Errorf("the fleet must have 1 to %d meters", MaxMeters)
	case c.Interval <= 0 || c.Interval%grain != 0:
		return fmt.Errorf("the interval must be a multiple of %s", grain)
	case c.Duration < c.Interval:
		return fmt.Errorf("the duration must be at least one interval, %s", c.Interval)
	case c.IDBytes < MinIDBytes || c.IDBytes+len(c.IDPrefix) > MaxIDBytes:
		return fmt.Errorf("an id must have at least %d bytes, and at most %d with its prefix", MinIDBytes, MaxIDBytes)
	case strings.ContainsAny(c.IDPrefix, ", =\\\r\n\t"):
		return errors.New("the id prefix may hold no white space, comma, backslash or equals sign")
	case c.BatchPoints < 0 || c.BatchPoints > MaxBatchPoints:
		return fmt.Errorf("a batch must have 1 to %d points, or 0 for collectors' traffic", MaxBatchPoints)
	case (c.BacklogResent || c.BacklogByMeter) && c.Backlog == 0:
		return errors.New("a backlog that is resent, or sent meter by meter, needs a length")
	case 2*c.Jitter >= c.Interval/slotsPerInterval:
		return fmt.Errorf("the jitter must be under %s, to keep a meter's reports in order", c.Interval/slotsPerInterval/2)
	case min(c.AlignedShare, c.LateShare, c.ReplayShare, c.HeatShare) < 0 || max(c.AlignedShare, c.LateShare, c.ReplayShare, c.HeatShare) > 1:
		return errors.New("a share must be between 0 and 1")
	case min(c.Jitter, c.MaxDelay, c.HeatAt, c.HeatFor, c.SurgeAt, c.Backlog, c.BacklogAt, c.BacklogDrain) < 0:
		return errors.New("a time cannot be negative")
	case c.HeatAt+c.HeatFor > c.Duration || c.SurgeAt > c.Duration || c.BacklogAt+c.BacklogDrain > c.Duration:
		return errors.New("the heatwave, the surge and the backlog must end within the duration")
	case float64(c.Meters/cmp.Or(c.BatchPoints, meanFlush))*float64((c.Duration+c.Backlog/backlogEvery)/c.Interval) > maxBatches:
		return fmt.Errorf("that is over %d batches; use larger batches, fewer meters or a shorter run", maxBatches)
	}
	return nil
}
