package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Settings hold for a whole cluster. Some can change while it runs.
type Settings struct {
	Replicas      int           `json:"replicas"`
	Lead          time.Duration `json:"lead"`
	LateWindow    time.Duration `json:"late_window"`
	MaxFuture     time.Duration `json:"max_future"`        // 0 stands for the default, which FutureLimit gives
	MaxAge        time.Duration `json:"max_age,omitempty"` // 0 stands for the default, which AgeLimit gives
	HotRetention  time.Duration `json:"hot_retention"`
	ColdBucket    time.Duration `json:"cold_bucket"`
	ColdRetention time.Duration `json:"cold_retention"`
	KeepRaw       bool          `json:"keep_raw"`
	ColdURL       string        `json:"cold_url"`
	Fields        []string      `json:"fields"`
	FieldKinds    FieldKinds    `json:"field_kinds,omitempty"`
	FirstKinds    FieldKinds    `json:"first_kinds,omitempty"` // see SetKinds
	MeterTag      string        `json:"meter_tag"`
	Autopilot     bool          `json:"autopilot"`
	MinFront      int           `json:"min_front,omitempty"` // 0 stands for the default, which LeastFront gives
	Series
}

const (
	day         = 24 * time.Hour
	maxReplicas = 7
	maxFront    = 1_000_000
	minLead     = 100 * time.Millisecond
	maxAge      = 100 * 365 * day
)

// DefaultSettings returns the settings of a cluster that is given none.
func DefaultSettings() Settings {
	return Settings{
		Replicas: 3, Lead: 4 * time.Second, LateWindow: 15 * time.Minute,
		HotRetention: 7 * day, ColdBucket: 5 * time.Minute, ColdRetention: 1096 * day,
		Fields: []string{"voltage", "load", "temperature"}, MeterTag: "meter", Autopilot: true,
		Series: Series{IgnoreTags: Names{"host"}, FieldTags: Names{}, Measurements: Names{}},
	}
}

// FutureLimit is how far ahead of the present a point may be stamped. The default lies within the horizon, unless
// the lead is short, and then within the time that a write may wait for it.
func (s *Settings) FutureLimit() time.Duration {
	const fastClock, longestWait = 3 * time.Second, 2 * time.Second
	return cmp.Or(s.MaxFuture, max(min(fastClock, s.Lead+longestWait), s.Lead/2))
}

// AgeLimit is how far behind cluster time a point may be stamped. It is from the late window up to the hot retention.
func (s *Settings) AgeLimit() time.Duration {
	return min(cmp.Or(s.MaxAge, s.HotRetention), s.HotRetention)
}

// LeastFront is the fewest groups to which the autopilot narrows the write front.
func (s *Settings) LeastFront() int {
	const byDefault = 16
	return cmp.Or(s.MinFront, byDefault)
}

// SetHotRetention changes the hot retention, and lowers MaxAge with it.
func (s *Settings) SetHotRetention(d time.Duration) { s.HotRetention, s.MaxAge = d, min(s.MaxAge, d) }

// HasFields reports whether the fields begin with the given ones. Stored points name a field by its place, so the list can only grow.
func (s *Settings) HasFields(first []string) bool {
	return len(first) <= len(s.Fields) && slices.Equal(first, s.Fields[:len(first)])
}

// TakesLate reports whether the cluster takes points from before the late window.
func (s *Settings) TakesLate() bool { return s.AgeLimit() > s.LateWindow }

// Reach is how far ahead control sets the horizon. It covers a given MaxFuture between two pulses, since a point
// that can be neither placed nor refused for good would make its sender repeat a whole batch.
func (s *Settings) Reach() time.Duration { return max(s.Lead, s.MaxFuture+2*s.Pulse()) }

// Pulse is how often control renews the horizon.
func (s *Settings) Pulse() time.Duration { return min(s.Lead/8, time.Second) }

var (
	namePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,63}$`)
	// rowKeys are the keys that an answer's rows use beside the fields.
	rowKeys = []string{"meter", "time", "end", "count"}
)

// ValidateChange is Validate for settings that are to replace those of a running cluster.
func (s *Settings) ValidateChange(old *Settings) error {
	if !s.HasFields(old.Fields) {
		return fmt.Errorf("fields can only be added, so the list must begin with %s", strings.Join(old.Fields, ", "))
	}
	return cmp.Or(s.Validate(), s.validateKindsAfter(old))
}

// Validate names the first setting that a cluster cannot run with.
func (s *Settings) Validate() error {
	switch {
	case s.Replicas < 1 || s.Replicas > maxReplicas:
		return fmt.Errorf("replicas must be from 1 to %d", maxReplicas)
	case s.Lead < minLead:
		return fmt.Errorf("lead must be at least %v", minLead)
	case s.LateWindow < time.Second:
		return errors.New("late-window must be at least 1s")
	case s.MaxFuture < 0:
		return errors.New("max-future must not be negative")
	case s.HotRetention < s.LateWindow:
		return errors.New("hot-retention must be at least the late-window, since only closed time goes cold")
	case s.MaxAge != 0 && (s.MaxAge < s.LateWindow || s.MaxAge > s.HotRetention):
		return errors.New("max-age must be from the late-window up to the hot-retention")
	case s.ColdBucket <= 0 || s.ColdBucket%time.Millisecond != 0:
		return errors.New("cold-bucket must be a positive, whole number of milliseconds")
	case s.ColdRetention < s.HotRetention:
		return errors.New("cold-retention must be at least the hot-retention")
	case max(s.Lead, s.MaxFuture, s.ColdBucket, s.ColdRetention) > maxAge:
		return errors.New("no duration may pass 100 years")
	case s.MinFront < 0 || s.MinFront > maxFront:
		return fmt.Errorf("min-front must be from 1 to %d, or 0 for the default", maxFront)
	case s.KeepRaw && s.ColdURL == "":
		return errors.New("keep-raw needs a cold-url")
	case s.MeterTag == "":
		return errors.New("meter-tag must not be empty")
	}
	return cmp.Or(validateFields(s.Fields), s.FieldKinds.validate(s.Fields), s.FirstKinds.validate(s.Fields), s.validate(s.MeterTag))
}

func validateFields(fields []string) error {
	if len(fields) < 1 || len(fields) > point.MaxFields {
		return fmt.Errorf("fields must list from 1 to %d names", point.MaxFields)
	}
	for i, name := range fields {
		switch {
		case !namePattern.MatchString(name):
			return fmt.Errorf("field %q must be up to 64 letters, digits and underscores, and not start with a digit", name)
		case slices.Contains(rowKeys, name):
			return fmt.Errorf("field %q would clash with a column of every answer; choose another name", name)
		case slices.Contains(fields[:i], name):
			return fmt.Errorf("field %q is listed twice", name)
		}
	}
	return nil
}
