package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// A cluster stores one series for each meter. Series says which lines belong to that series, so that two series
// are never merged in silence.
type Series struct {
	// IgnoreTags are dropped from a line. Any tag that neither list names makes the line invalid.
	IgnoreTags Names `json:"ignore_tags"`
	// FieldTags add their values to the names of a line's fields, in this order.
	FieldTags Names `json:"field_tags"`
	// Measurements is empty until the first valid line claims it, which makes that
	// line's measurement the cluster's.
	Measurements Names `json:"measurements"`
	// Dropping is set in a cluster that was formed before these settings existed. It has the key DroppedTags or
	// DroppedMeasurements until an operator chooses that setting, and lists the names that routers have dropped.
	Dropping map[string]Names `json:"dropping,omitempty"`
}

// The keys of Series.Dropping.
const (
	DroppedTags         = "tags"
	DroppedMeasurements = "measurements"
)

const (
	// Every stands in a list of tags to ignore, or of measurements, for all names.
	Every = "*"
	// NoMeasurement is the measurement of a line that has none of its own, such as a row of a CSV file. It passes
	// any setting, and claims nothing.
	NoMeasurement = "_"
	// MaxFieldTags bounds Series.FieldTags, and MaxNames each of the other lists.
	MaxFieldTags, MaxNames = 4, 64
	// MaxNameLen bounds the bytes of a name in those lists.
	MaxNameLen = 256
)

// Names is a list that is never null in JSON, so that an empty one can be told from an absent one.
type Names []string

// MarshalJSON implements json.Marshaler.
func (n Names) MarshalJSON() ([]byte, error) { return json.Marshal(append([]string{}, n...)) }

// Listable reports whether a setting could hold the name.
func Listable(name string) bool {
	return name != "" && len(name) <= MaxNameLen && utf8.ValidString(name)
}

// upgraded returns the rules of a cluster whose stored settings have none: it goes on taking every line.
func (s Series) upgraded() Series {
	if s.IgnoreTags != nil {
		return s
	}
	return Series{
		IgnoreTags: Names{Every}, FieldTags: Names{}, Measurements: Names{Every},
		Dropping: map[string]Names{DroppedTags: {}, DroppedMeasurements: {}},
	}
}

// SameRules reports whether s and other treat every line alike.
func (s *Series) SameRules(other *Series) bool {
	return slices.Equal(s.IgnoreTags, other.IgnoreTags) && slices.Equal(s.FieldTags, other.FieldTags) &&
		slices.Equal(s.Measurements, other.Measurements)
}

// Unclaimed reports whether the cluster waits for its first measurement name.
func (s *Series) Unclaimed() bool { return len(s.Measurements) == 0 }

// Choose returns the rules with each list replaced for which the argument is
// not nil.
func (s Series) Choose(ignoreTags, fieldTags, measurements *Names) Series {
	s.Dropping = maps.Clone(s.Dropping)
	if ignoreTags != nil {
		s.IgnoreTags = *ignoreTags
		delete(s.Dropping, DroppedTags)
	}
	if fieldTags != nil {
		s.FieldTags = *fieldTags
	}
	if measurements != nil {
		s.Measurements = *measurements
		delete(s.Dropping, DroppedMeasurements)
	}
	return s
}

// Repeated returns the rules that a repeated init asks for, with what the cluster has learned or inherited since.
func (s Series) Repeated(current Series) Series {
	if _, inherited := current.Dropping[DroppedTags]; inherited && slices.Equal(s.IgnoreTags, DefaultSettings().IgnoreTags) {
		s.IgnoreTags = current.IgnoreTags
	}
	if s.Unclaimed() {
		s.Measurements = current.Measurements
	}
	s.Dropping = current.Dropping
	return s
}

// A Sighting is what a router tells control about the names in its lines.
type Sighting struct {
	// Claim becomes the cluster's measurement, unless it has one.
	Claim string `json:",omitempty"`
	// Dropped has names for Series.Dropping.
	Dropped map[string]Names `json:",omitempty"`
}

// ClaimRequest offers the store on a disk a name for the first measurement, unless Name is empty. The reply is the name that it keeps.
type ClaimRequest struct {
	Disk uint64
	Name string
}

// Learn returns the rules after a sighting.
func (s Series) Learn(seen Sighting) Series {
	if s.Unclaimed() && Listable(seen.Claim) {
		s.Measurements = Names{seen.Claim}
	}
	s.Dropping = maps.Clone(s.Dropping)
	for _, kind := range []string{DroppedTags, DroppedMeasurements} {
		for _, name := range seen.Dropped[kind] {
			if s.WouldList(kind, name) {
				s.Dropping[kind] = append(slices.Clip(s.Dropping[kind]), name)
			}
		}
	}
	return s
}

// WouldList reports whether a dropped name of the given kind is missing from Dropping, and has room there.
func (s *Series) WouldList(kind, name string) bool {
	listed, open := s.Dropping[kind]
	return open && len(listed) < MaxNames && !slices.Contains(listed, name) && Listable(name)
}

func (s *Series) validate(meterTag string) error {
	switch {
	case len(s.IgnoreTags) > MaxNames || len(s.Measurements) > MaxNames:
		return fmt.Errorf("ignore-tags and measurements may each list up to %d names; %s stands for all", MaxNames, Every)
	case len(s.FieldTags) > MaxFieldTags:
		return fmt.Errorf("field-tags may list up to %d names", MaxFieldTags)
	case slices.Contains(s.FieldTags, Every):
		return errors.New("field-tags must name each tag, since their order decides the name of a field")
	case slices.Contains(s.FieldTags, meterTag):
		return fmt.Errorf("the tag %q holds the meter id, so it cannot be one of field-tags", meterTag)
	}
	for _, names := range []Names{s.IgnoreTags, s.FieldTags, s.Measurements} {
		for i, name := range names {
			if !Listable(name) || strings.Contains(name, "\n") {
				return fmt.Errorf("a tag or measurement must be one line of 1 to %d bytes of UTF-8, which %.40q is not", MaxNameLen, name)
			}
			if slices.Contains(names[:i], name) {
				return fmt.Errorf("%q is listed twice", name)
			}
		}
	}
	return nil
}
