package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	forgeryFile = "forgery.json"

	// These are the default settings and the benchmark's interval, in nanoseconds.
	reportGap, bucketWidth, hourWidth, dayWidth = int64(15 * time.Second), int64(5 * time.Minute), int64(time.Hour), int64(day)
	monthWidth                                  = 32 * dayWidth
	bucketReports, monthBuckets                 = int(bucketWidth / reportGap), int(monthWidth / bucketWidth)

	patterns, regions = 16, 12
	// One meter in silentShare stops reporting a day before the end, or half-way through a shorter hot time.
	silentShare = 100
)

// forgery describes a cluster that has not really lived through its history. Each meter repeats a month of one of a few
// meters of the benchmark's fleet, from a place of its own. It is saved beside the cluster.
type forgery struct {
	Meters, Groups, Partitions, Stores, Routers int
	ColdDays                                    int64
	HotDays                                     float64
	// Moved is the share of the partitions that move to another group each day.
	Moved float64
	// Segments is how many segments each merged window has. A full-size group has 32.
	Segments int
	// Kinds declares the load a power, so that its summaries have flows.
	Kinds bool
	// Summaries lie in [Start, Below), and points in [HotFrom, Sealed).
	Start, Below, HotFrom, Sealed int64

	reports [patterns][][3]uint64
	buckets [patterns][]figures
}

// endAt sets the times of a history that has been kept up until now.
func (f *forgery) endAt(now int64) {
	const lateWindow = 3 * bucketWidth
	f.Sealed = point.AlignDown(now-lateWindow-bucketWidth, bucketWidth)
	f.Below = point.AlignDown(now-7*dayWidth-lateWindow, dayWidth)
	f.Start = f.Below - f.ColdDays*dayWidth
	f.HotFrom = max(f.Below, f.Sealed-int64(math.Round(f.HotDays*float64(dayWidth/bucketWidth)))*bucketWidth)
}

func (f *forgery) drawPatterns() error {
	const from = 20000 * dayWidth
	config := fleet.Defaults()
	config.Meters, config.LateShare, config.ReplayShare = patterns, 0, 0
	config.Start, config.Duration = time.Unix(0, from-dayWidth), 40*day
	meters, err := fleet.New(config)
	if err != nil {
		return err
	}
	roster := meters.Roster(fleet.Whole, 1)
	for p := range patterns {
		for report := range roster.Meter(p).Reports(from, from+monthWidth+dayWidth) {
			f.reports[p] = append(f.reports[p], report.Scaled())
		}
		f.reports[p] = f.reports[p][:monthBuckets*bucketReports]
		for reports := range slices.Chunk(f.reports[p], bucketReports) {
			var bucket figures
			for _, values := range reports {
				bucket.add(values)
			}
			f.buckets[p] = append(f.buckets[p], bucket)
		}
	}
	return nil
}

func (f *forgery) save(dir string) error {
	encoded, err := json.Marshal(f)
	return errors.Join(err, os.WriteFile(filepath.Join(dir, forgeryFile), encoded, 0o600))
}

func loadForgery(dir string) (*forgery, error) {
	encoded, err := os.ReadFile(filepath.Join(dir, forgeryFile))
	if err != nil {
		return nil, fmt.Errorf("run `depth forge` first: %w", err)
	}
	f := new(forgery)
	return f, errors.Join(json.Unmarshal(encoded, f), f.drawPatterns())
}

func (f *forgery) id(meter int) string {
	return fmt.Sprintf("r%02d/%09d", meter*regions/f.Meters, meter)
}

// under returns the meters whose ids begin with a prefix.
func (f *forgery) under(prefix string) (meters []int) {
	keys := point.PrefixRange(prefix)
	m := sort.Search(f.Meters, func(m int) bool { return f.id(m) >= prefix })
	for ; m < f.Meters && keys.Contains([]byte(f.id(m))); m++ {
		meters = append(meters, m)
	}
	return meters
}

// placeOf returns which bucket of its pattern a meter reports at a time.
func placeOf(meter int, t int64) int {
	return (int(t/bucketWidth) + meter/patterns*4099) % monthBuckets
}

// phaseOf returns how long after each multiple of reportGap a meter reports.
func phaseOf(meter int) int64 { return int64(1+meter*7919%14999) * int64(time.Millisecond) }

// endOf returns when a meter stops reporting.
func (f *forgery) endOf(meter int) int64 {
	if meter%silentShare == silentShare-1 {
		return f.Sealed - min(dayWidth, point.AlignDown((f.Sealed-f.HotFrom)/2, bucketWidth))
	}
	return f.Sealed
}

// total adds up a meter's points in a range of whole buckets, with none of the database's code.
func (f *forgery) total(meter int, from, to int64) (sum figures) {
	buckets := f.buckets[meter%patterns]
	for _, kept := range [][2]int64{{f.Start, f.Below}, {f.HotFrom, f.endOf(meter)}} {
		t, end := max(from, kept[0]), min(to, kept[1])
		for place := placeOf(meter, t); t < end; t, place = t+bucketWidth, (place+1)%monthBuckets {
			sum.join(&buckets[place])
		}
	}
	return sum
}

func (f *figures) join(other *figures) {
	if other.count == 0 {
		return
	}
	for i := range f.sum {
		if f.count == 0 {
			f.min[i] = math.MaxInt64
		}
		f.min[i], f.max[i], f.sum[i] = min(f.min[i], other.min[i]), max(f.max[i], other.max[i]), f.sum[i]+other.sum[i]
	}
	f.count += other.count
}
