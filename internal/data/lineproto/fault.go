package lineproto

import (
	"fmt"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Fault is a way in which a line can be invalid.
type Fault uint8

// The faults.
const (
	LongLine Fault = iota + 1
	NoMeasurement
	BadTag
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

var faultTexts = [Faults]string{
	LongLine:       fmt.Sprintf("the line is longer than %d bytes", MaxLineLen),
	NoMeasurement:  "the line has no measurement name before its first comma",
	BadTag:         "a tag is not key=value; put a backslash before a comma, space or equals sign in either",
	NoMeter:        "the line has no tag with the meter id",
	TwoMeters:      "the line has the meter tag twice",
	LongMeter:      fmt.Sprintf("the meter id is longer than %d bytes", point.MaxMeterLen),
	MeterNotUTF8:   "the meter id is not UTF-8",
	NoFields:       "the line has no fields",
	BadField:       "a field is not name=value; fields are separated by commas, and decimals by a point",
	UnknownField:   "the cluster has no such field",
	RepeatedField:  "the line has a field twice",
	NotANumber:     "a value is not a number",
	NotFinite:      "a value is not finite; leave the field out instead",
	InexactInteger: "an integer is too large for a float64 to hold exactly",
	NoTime:         "the line has no timestamp; without one a retry would make a second point",
	BadTime:        "the timestamp is not an integer, or text follows it",
	TimeOutOfRange: "the timestamp is outside the years 1678 to 2262; is it in a finer unit than precision says?",
}

// String describes the fault without quoting the line.
func (f Fault) String() string { return faultTexts[f] }
