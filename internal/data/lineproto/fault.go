package lineproto

import (
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Fault is a way in which a line can be invalid.
type Fault uint8

// The faults.
const (
	LongLine Fault = iota + 1
	NoMeasurement
	BadMeasurement
	OtherMeasurement
	BadTag
	UnknownTag
	RepeatedTag
	NoMeter
	TwoMeters
	LongMeter
	MeterNotUTF8
	NoFields
	BadField
	UnknownField
	RepeatedField
	NotANumber
	NotFinite
	InexactInteger
	NoTime
	BadTime
	TimeOutOfRange
	Faults // one more than the highest Fault
)

var faults = [Faults]struct{ name, text string }{
	LongLine:         {"long_line", fmt.Sprintf("the line is longer than %d bytes", MaxLineLen)},
	NoMeasurement:    {"no_measurement", "the line has no measurement name before its first comma"},
	BadMeasurement:   {"bad_measurement", fmt.Sprintf("the cluster's first measurement must be up to %d bytes of UTF-8, and not %s", cluster.MaxNameLen, cluster.Every)},
	OtherMeasurement: {"other_measurement", "the cluster does not take this measurement, since its points would mix with others of the same meter"},
	UnknownTag:       {"unknown_tag", "no setting names this tag, and dropping it could merge two series; list it in `wattshed settings --ignore-tags` to drop it, or in --field-tags to choose a field by its value"},
	RepeatedTag:      {"repeated_tag", "the line has one of the field tags twice"},
	BadTag:           {"bad_tag", "a tag is not key=value; put a backslash before a comma, space or equals sign in either"},
	NoMeter:          {"no_meter", "the line has no tag with the meter id"},
	TwoMeters:        {"two_meters", "the line has the meter tag twice"},
	LongMeter:        {"long_meter", fmt.Sprintf("the meter id is longer than %d bytes", point.MaxMeterLen)},
	MeterNotUTF8:     {"meter_not_utf8", "the meter id is not UTF-8"},
	NoFields:         {"no_fields", "the line has no fields"},
	BadField:         {"bad_field", "a field is not name=value; fields are separated by commas, and decimals by a point"},
	UnknownField:     {"unknown_field", "the cluster has no such field"},
	RepeatedField:    {"repeated_field", "the line has a field twice"},
	NotANumber:       {"not_a_number", "a value is not a number"},
	NotFinite:        {"not_finite", "a value is not finite; leave the field out instead"},
	InexactInteger:   {"inexact_integer", "an integer is too large for a float64 to hold exactly"},
	NoTime:           {"no_time", "the line has no timestamp; without one a retry would make a second point"},
	BadTime:          {"bad_time", "the timestamp is not an integer, or text follows it"},
	TimeOutOfRange:   {"time_out_of_range", "the timestamp is outside the years 1678 to 2262; is it in a finer unit than precision says?"},
}

// String describes the fault without quoting the line.
func (f Fault) String() string { return faults[f].text }

// Name is the fault's label in metrics.
func (f Fault) Name() string { return faults[f].name }
