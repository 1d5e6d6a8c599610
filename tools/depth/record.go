package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

const (
	shapeFile = "depth.json"
	// fullRateDays covers all that the hot tier can hold, since it hands over whole days.
	fullRateDays = 8
	// regionMeters share each prefix.
	regionMeters = 1000
)

// shape describes a history. It is saved beside the cluster.
type shape struct {
	Meters, Days, Changes int
	// Homes, if set, is in how many groups all the meters live in turn.
	Homes                    int
	OldInterval, HotInterval time.Duration
	End                      time.Time
}

func (s shape) start() time.Time { return s.End.Add(-time.Duration(s.Days) * day) }

// oldest is a time that the default retention still keeps for a day after the history was built.
func (s shape) oldest() time.Time { return s.start().Add(day) }

// record works out every point of a history from its shape, with none of the database's code.
type record struct {
	shape
	old, recent fleet.Roster
}

func newRecord(s shape) (*record, error) {
	roster := func(interval time.Duration) (fleet.Roster, error) {
		config := fleet.Defaults()
		config.Meters, config.Interval, config.LateShare, config.ReplayShare = s.Meters, interval, 0, 0
		config.Start, config.Duration = s.start().Add(-day), time.Duration(s.Days+2)*day
		f, err := fleet.New(config)
		if err != nil {
			return fleet.Roster{}, err
		}
		return f.Roster(fleet.Whole, 1), nil
	}
	old, oldErr := roster(s.OldInterval)
	recent, recentErr := roster(s.HotInterval)
	return &record{s, old, recent}, errors.Join(oldErr, recentErr)
}

func (r *record) save(dir string) error {
	encoded, err := json.Marshal(r.shape)
	return errors.Join(err, os.WriteFile(filepath.Join(dir, shapeFile), encoded, 0o600))
}

func loadRecord(dir string) (*record, error) {
	var s shape
	encoded, err := os.ReadFile(filepath.Join(dir, shapeFile))
	if err != nil {
		return nil, fmt.Errorf("run `depth build` first: %w", err)
	}
	if err := json.Unmarshal(encoded, &s); err != nil {
		return nil, err
	}
	return newRecord(s)
}

func meterID(meter int) string {
	return fmt.Sprintf("r%02d/m%03d", meter/regionMeters, meter%regionMeters)
}

// points yields the stamps of a meter in [from, to), each with its values in units of their resolution.
func (r *record) points(meter int, from, to time.Time) iter.Seq2[int64, [3]uint64] {
	start, end := max(from.UnixNano(), r.start().UnixNano()), min(to.UnixNano(), r.End.UnixNano())
	fullRate := r.End.Add(-fullRateDays * day).UnixNano()
	return func(yield func(int64, [3]uint64) bool) {
		for report := range r.old.Meter(meter).Reports(start, min(end, fullRate)) {
			if !yield(report.Stamp(), report.Scaled()) {
				return
			}
		}
		for report := range r.recent.Meter(meter).Reports(max(start, fullRate), end) {
			if !yield(report.Stamp(), report.Scaled()) {
				return
			}
		}
	}
}
