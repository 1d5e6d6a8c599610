package block

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// Data pages and index pages are both lists of records. Each record is written as its difference from the
// one before it in the page.

// record is a chunk in a data page, or a pointer to a page in an index page.
type record struct {
	key       key // of the first row
	partition uint32
	// absent is the fields for which a chunk has no column. It is empty if the chunk has all the file's, and otherwise includes
	// those beyond them.
	absent point.FieldSet
	body   []byte
}

// fieldsOf returns the fields that a chunk has, in a file of so many.
func (r *record) fieldsOf(fields int) point.FieldSet { return point.FirstFields(fields) &^ r.absent }

// setFields undoes fieldsOf.
func (r *record) setFields(own point.FieldSet, fields int) {
	r.absent = ^own
	if own == point.FirstFields(fields) {
		r.absent = 0
	}
}

// The first byte of a record.
const (
	suffixMask   = 0x0f          // how many bytes of the id differ from the last id, if idRespelt is clear
	idRespelt    = 0x10          // the id's length changes or its suffix is long, so both lengths follow
	newFields    = idRespelt | 1 // the chunk's fields follow the id
	newPartition = 0x20
	timeShift    = 6 // the top two bits pick the unit of the step in time, or 0 for no step
)

var timeUnits = [4]int64{1: 1e9, 2: 1e6, 3: 1}

// pageBuilder collects the records of one page.
type pageBuilder struct {
	bytes       []byte
	first, last key
	partition   uint32
	absent      point.FieldSet
}

func (p *pageBuilder) add(r *record) {
	if len(p.bytes) == 0 {
		p.first.set(r.key)
		p.last.set(key{})
		p.partition, p.absent = 0, 0
	}
	meter, shared := r.key.meter, point.SharedPrefix(r.key.meter, p.last.meter)
	out, at, suffix := p.bytes, len(p.bytes), len(meter)-shared
	if len(meter) == len(p.last.meter) && suffix <= suffixMask && r.absent == p.absent {
		out = append(out, byte(suffix))
	} else {
		out = append(out, idRespelt, byte(shared), byte(suffix))
	}
	out = append(out, meter[shared:]...)
	if r.absent != p.absent {
		out[at] |= newFields
		out = binary.AppendUvarint(out, uint64(-r.absent))
	}
	if r.partition != p.partition {
		out[at] |= newPartition
		out = binary.AppendVarint(out, int64(int32(r.partition-p.partition)))
	}
	if step := r.key.time - p.last.time; step != 0 {
		unit := byte(3)
		if step%1e9 == 0 {
			unit, step = 1, step/1e9
		} else if step%1e6 == 0 {
			unit, step = 2, step/1e6
		}
		out[at] |= unit << timeShift
		out = binary.AppendVarint(out, step)
	}
	p.bytes = append(binary.AppendUvarint(out, uint64(len(r.body))), r.body...)
	p.last.set(r.key)
	p.partition, p.absent = r.partition, r.absent
}

// pageParser walks the records of one page. The id of the current record is overwritten by the next.
type pageParser struct {
	record
	rest   []byte
	shared int // how many leading bytes the id was written to share with the one before
	id     [point.MaxMeterLen + usualSuffix]byte
}

// usualSuffix is how many bytes of an id are copied at once.
const usualSuffix = 32

func (p *pageParser) reset(payload []byte) { p.record, p.rest = record{}, payload }

// advance moves to the next record, of which there must be bytes left, and reports whether it is well formed.
func (p *pageParser) advance() bool {
	// Nearly every record has a short suffix, step and length, which are read as whole words.
	const usualHead = 64
	if len(p.rest) < usualHead {
		return p.advanceByBytes()
	}
	head := (*[usualHead]byte)(p.rest)
	flags, suffixAt, suffix := head[0], 1, int(head[0]&suffixMask)
	shared := len(p.key.meter) - suffix
	if flags&(idRespelt|newPartition) != 0 {
		if flags&(newFields|newPartition) != idRespelt || head[2] >= usualSuffix || int(head[1])+int(head[2]) != len(p.key.meter) {
			return p.advanceByBytes()
		}
		suffixAt, shared, suffix = 3, int(head[1]), int(head[2]%usualSuffix)
	}
	at, step, stepSize := suffixAt+suffix, uint32(0), 0
	if flags>>timeShift != 0 {
		step, stepSize = varint.Short(binary.LittleEndian.Uint32(head[at:]))
		at += stepSize
	}
	// The next record waits for this length, so its usual size is left to the processor's prediction.
	start, end := at+1, at+1+int(head[at])
	if head[at] >= 0x80 {
		start, end = at+2, at+2+int(head[at]&0x7f)+int(head[at+1])<<7
	}
	if shared < 0 || stepSize > 4 || head[start-1] >= 0x80 || end > len(p.rest) {
		return p.advanceByBytes()
	}
	// Halves are copied in place, where a whole would take a call.
	id, spelt := (*[usualSuffix]byte)(p.id[shared:]), (*[usualSuffix]byte)(head[suffixAt:])
	*(*[usualSuffix / 2]byte)(id[:]) = [usualSuffix / 2]byte(spelt[:])
	*(*[usualSuffix / 2]byte)(id[usualSuffix/2:]) = [usualSuffix / 2]byte(spelt[usualSuffix/2:])
	p.key.time += varint.Unzigzag(uint64(step)) * timeUnits[flags>>timeShift]
	p.shared, p.body, p.rest = shared, p.rest[start:end], p.rest[end:]
	return true
}

func (p *pageParser) advanceByBytes() bool {
	flags, in := p.rest[0], p.rest[1:]
	suffix := int(flags & suffixMask)
	shared := len(p.key.meter) - suffix
	if flags&idRespelt != 0 {
		if len(in) < 2 {
			return false
		}
		shared, suffix, in = int(in[0]), int(in[1]), in[2:]
	}
	if shared < 0 || shared > len(p.key.meter) || shared+suffix > point.MaxMeterLen || suffix > len(in) {
		return false
	}
	p.key.meter, p.shared, in = append(p.id[:shared], in[:suffix]...), shared, in[suffix:]
	if flags&newFields == newFields {
		negated, size := binary.Uvarint(in)
		if size <= 0 {
			return false
		}
		p.absent, in = -point.FieldSet(negated), in[size:]
	}
	if flags&newPartition != 0 {
		step, size := binary.Varint(in)
		if size <= 0 {
			return false
		}
		p.partition, in = p.partition+uint32(step), in[size:]
	}
	if unit := flags >> timeShift; unit != 0 {
		step, size := binary.Varint(in)
		if size <= 0 {
			return false
		}
		p.key.time, in = p.key.time+step*timeUnits[unit], in[size:]
	}
	length, size := binary.Uvarint(in)
	if size <= 0 || length > uint64(len(in)-size) {
		return false
	}
	p.body, p.rest = in[size:][:length], in[size:][length:]
	return true
}

// limit tells whether the ids of consecutive records lie below one id, mostly without looking at them.
type limit struct {
	id []byte
	// matched is how many leading bytes the last record had in common with id, if it lay below.
	matched int
}

func (l *limit) set(id string) { l.id, l.matched = append(l.id[:0], id...), point.MaxMeterLen }

// above reports whether the limit is above the parser's id. It must have been asked about the record before, or set since.
func (l *limit) above(p *pageParser) bool { return p.shared > l.matched || l.compare(p.key.meter) }

func (l *limit) compare(meter []byte) (above bool) {
	n := point.SharedPrefix(meter, l.id)
	l.matched = point.MaxMeterLen
	above = n < len(l.id) && (n == len(meter) || meter[n] < l.id[n])
	if above {
		l.matched = n
	}
	return above
}
