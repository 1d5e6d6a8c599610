package point

import "cmp"

// Version says which edits gave a point its values. An ordinary write has the zero Version. docs/formats/edits.md has its bits.
type Version struct{ first, second int64 }

// From its lowest bit up, the first half holds a flag for a replace, the form, the start of the detail, and the edit's number. The second
// half holds the rest of the detail, which is 64 bits that describe the ranks of the fields.
const (
	formAt, detailAt, editAt = 1, 3, 21
	firstDetailBits          = editAt - detailAt
	editBits                 = 25
)

// MaxEdit is the highest number that an edit can have.
const MaxEdit = 1<<editBits - 1

// A form says how to read a Version's detail.
type form int64

const (
	// oneRank has the set of the corrected fields, and the version's own replace has set them all.
	oneRank form = iota
	// threeRanks has a level for each of the first levelledFields. Above those it has how far the upperLevel and the lowerLevel lie
	// below the version's rank. No later field is corrected.
	threeRanks
	// moreRanks is like threeRanks, but a field of the lowerLevel may have any rank up to that of the upperLevel.
	moreRanks
	// unknownRanks has only the set of the corrected fields.
	unknownRanks
)

// The levels of a field.
const (
	uncorrected = iota
	lowerLevel
	upperLevel
	ownLevel
)

const (
	levelledFields, levelBits, distanceBits = 16, 2, 16

	upperAt = levelledFields * levelBits
	lowerAt = upperAt + distanceBits
	// far stands for any greater distance too.
	far = 1<<distanceBits - 1
)

// ImportedBy returns the version of the points that an import adds.
func ImportedBy(edit uint64) Version { return Version{first: int64(edit << editAt)} }

// ReplacedBy returns the version of the points that a replace sends. WithRanks completes it for a stored point.
func ReplacedBy(edit uint64) Version { return Version{first: int64(edit<<editAt | 1)} }

// Edit returns the number of the import or the last replace, or 0.
func (v Version) Edit() uint64 { return uint64(v.first) >> editAt & MaxEdit }

// Replaces reports whether the version is that of a replace.
func (v Version) Replaces() bool { return v.first&1 != 0 }

// Rank is the number of a replace, and 0 for any other version. A value gives way only to one of a higher rank, or to an erasure
// with a higher number.
func (v Version) Rank() uint64 {
	if !v.Replaces() {
		return 0
	}
	return v.Edit()
}

// Compare orders versions by their edits, and those of one edit in a fixed way.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.first, other.first), cmp.Compare(v.second, other.second))
}

// Halves returns the two numbers as which a version is stored. Each fits the mantissa of a Value. Edit and Rank need only the first.
func (v Version) Halves() (first, second int64) { return v.first, v.second }

// VersionOf reverses Halves.
func VersionOf(first, second int64) Version { return Version{first, second} }

func (v Version) withDetail(f form, detail uint64) Version {
	own := int64(v.Edit()<<editAt) | v.first&1
	return Version{own | int64(f)<<formAt | int64(detail%(1<<firstDetailBits))<<detailAt, int64(detail >> firstDetailBits)}
}

func (v Version) detail() (form, uint64) {
	return form(v.first % (1 << detailAt) >> formAt), uint64(v.first)%(1<<editAt)>>detailAt | uint64(v.second)<<firstDetailBits
}

// RankRange bounds the rank of the edit that set one field. Least is 0 only if Most is too.
type RankRange struct{ Least, Most uint64 }

// WithRanks returns the version of a point whose fields have some ranks, none of which is above the version's own.
func (v Version) WithRanks(fields []RankRange) Version {
	var corrected FieldSet
	rank := v.Rank()
	kept := RankRange{Least: rank} // of the corrections that the version's own replace may have left as they were
	for field, r := range fields {
		if r.Most > 0 {
			corrected = corrected.With(field)
		}
		if r.Most > 0 && r.Least < rank {
			kept = RankRange{min(kept.Least, r.Least), max(kept.Most, r.Most)}
		}
	}
	switch {
	case kept.Most == 0:
		return v.withDetail(oneRank, uint64(corrected))
	case kept.Most == rank || corrected > FirstFields(levelledFields):
		return v.withDetail(unknownRanks, uint64(corrected))
	}
	f, detail := threeRanks, min(rank-kept.Most, far)<<upperAt|min(rank-kept.Least, far)<<lowerAt
	for field := range corrected.All() {
		level := uint64(lowerLevel)
		switch r := fields[field]; {
		case r.Least == rank:
			level = ownLevel
		case r.Least == kept.Most:
			level = upperLevel
		case r.Most > kept.Least:
			f = moreRanks
		}
		detail |= level << (levelBits * field)
	}
	return v.withDetail(f, detail)
}

// RankOf returns a range that holds one field's rank. It always tells whether the field is corrected. It is exact if the point's corrected
// values are from one replace. It is also exact if they are in the first 16 fields, and have never been from more than three replaces at once,
// whose numbers were less than 65,535 apart.
func (v Version) RankOf(field int) RankRange {
	rank := v.Rank()
	f, detail := v.detail()
	below := func(at int) RankRange {
		if distance := detail >> at & far; distance < far {
			return RankRange{rank - distance, rank - distance}
		}
		return RankRange{1, rank - far}
	}
	switch level := detail >> (levelBits * field) & ownLevel; {
	case f == oneRank && FieldSet(detail).Has(field):
		return RankRange{rank, rank}
	case f == unknownRanks && FieldSet(detail).Has(field):
		return RankRange{1, rank}
	case f == oneRank || f == unknownRanks || field >= levelledFields || level == uncorrected:
		return RankRange{}
	case level == ownLevel:
		return RankRange{rank, rank}
	case level == upperLevel:
		return below(upperAt)
	case f == moreRanks:
		return RankRange{below(lowerAt).Least, below(upperAt).Most}
	}
	return below(lowerAt)
}

// Sets reports whether the last replace is known to have set a field.
func (v Version) Sets(field int) bool { return v.Replaces() && v.RankOf(field).Least == v.Rank() }
