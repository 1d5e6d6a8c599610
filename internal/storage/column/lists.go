package column

import "github.com/veltra-grid/wattshed/internal/data/point"

// Lists codes lists of 1 to MaxRows members into a stream of bits, for a format that lays out its own chunks. The stream does not
// hold their lengths. Writing a list of integers overwrites it. The zero Lists is ready for use.
type Lists struct{ codec Codec }

// Begin starts a stream at the end of dst.
func (l *Lists) Begin(dst []byte) { l.codec.writer.begin(dst) }

// End returns dst with the stream, padded to a byte.
func (l *Lists) End() []byte { return l.codec.writer.end() }

// WriteNumber writes one integer, in fewer bits if it is small or ends in decimal zeros.
func (l *Lists) WriteNumber(n int64) { l.codec.writer.round(n) }

// WriteLevel writes integers that lie around some level.
func (l *Lists) WriteLevel(list []int64) { l.codec.writeLevel(list) }

// WriteWalk writes integers that each lie near the one before.
func (l *Lists) WriteWalk(list []int64) { l.codec.writeWalk(list) }

// WriteResiduals writes integers that lie around zero.
func (l *Lists) WriteResiduals(list []int64) { l.codec.writeResiduals(list) }

// WriteValues writes any values.
func (l *Lists) WriteValues(values []point.Value) { l.codec.writeValues(values) }

// Open starts to read a stream. Reads of a malformed one yield anything, and Close then fails.
func (l *Lists) Open(stream []byte) { l.codec.reader.begin(stream) }

// Close fails unless the stream made sense, and was used up.
func (l *Lists) Close() error { return l.codec.Verdict() }

// ReadNumber undoes WriteNumber.
func (l *Lists) ReadNumber() int64 { return l.codec.reader.round() }

// ReadLevel undoes WriteLevel.
func (l *Lists) ReadLevel(list []int64) { l.codec.readLevel(list) }

// ReadWalk undoes WriteWalk.
func (l *Lists) ReadWalk(list []int64) { l.codec.readWalk(list) }

// ReadResiduals undoes WriteResiduals.
func (l *Lists) ReadResiduals(list []int64) { l.codec.readResiduals(list, 0) }

// ReadValues undoes WriteValues.
func (l *Lists) ReadValues(values []point.Value) { l.codec.readValues(values) }

// ToValues turns the column's integers into Values in place.
func (s *Scaled) ToValues() {
	if s.Scale != AsValues && s.Scale <= plainScale {
		scaleDown(s.Values(), s.Integers, s.Scale)
		s.Scale = AsValues
	}
	s.rescale(AsValues)
}
