package point

// Version says which edits gave a point its values. That of an ordinary write is 0. docs/formats/edits.md has its bits.
type Version int64

// The lowest bit of a Version is set for a replace. The others, from there up, hold these parts.
const (
	setBits       = 12 // the first fields, if the last replace has set them
	correctedBits = 8  // the fields that any replace has set, by their index modulo this
	editBits      = 25
	keptBits      = 16 // how far the lowest rank of the other corrected fields lies below the edit's number; 0 if there are none

	correctedAt = 1 + setBits
	editAt      = correctedAt + correctedBits
	keptAt      = editAt + editBits
	mixedBit    = 1 << (keptAt + keptBits) // those fields may differ in rank
	farKept     = 1<<keptBits - 1          // stands for any greater distance too
)

// MaxEdit is the highest number that an edit can have.
const MaxEdit = 1<<editBits - 1

// ImportedBy returns the version of the points that an import adds.
func ImportedBy(edit uint64) Version { return Version(edit << editAt) }

// ReplacedBy returns the version of the points that a replace sends. WithRanks completes it for a stored point.
func ReplacedBy(edit uint64) Version { return ImportedBy(edit) | 1 }

// Edit returns the number of the import or the last replace, or 0.
func (v Version) Edit() uint64 { return uint64(v) >> editAt & MaxEdit }

// Replaces reports whether the version is that of a replace.
func (v Version) Replaces() bool { return v&1 != 0 }

// Rank is the number of a replace, and 0 for any other version. A value gives way only to one of a higher rank, or to an erasure
// with a higher number.
func (v Version) Rank() uint64 {
	if !v.Replaces() {
		return 0
	}
	return v.Edit()
}

// Halves returns the two numbers as which a version is stored. Each fits the mantissa of a Value, and the first is itself a Version
// with the same Edit and Rank.
func (v Version) Halves() (first, second int64) {
	return int64(v) & (1<<keptAt - 1), int64(v) >> keptAt
}

// VersionOf reverses Halves.
func VersionOf(first, second int64) Version { return Version(first | second<<keptAt) }

// RankRange bounds the rank of the edit that set one field.
type RankRange struct{ Least, Most uint64 }

// WithRanks returns the version of a point whose fields have some ranks, none of which is above the version's own.
func (v Version) WithRanks(fields []RankRange) Version {
	rank := v.Rank()
	next, kept := ImportedBy(v.Edit())|v&1, RankRange{Least: rank}
	for field, r := range fields {
		switch {
		case r.Most == 0:
			continue
		case r.Least < rank:
			kept = RankRange{min(kept.Least, r.Least), max(kept.Most, r.Most)}
		case field < setBits:
			next |= 2 << field
		}
		next |= 1 << (correctedAt + field%correctedBits)
	}
	distance := min(rank-kept.Least, farKept)
	if kept.Most > kept.Least || distance == farKept {
		next |= mixedBit
	}
	return next | Version(distance)<<keptAt
}

// RankOf returns what the version tells of one field's rank. It is exact for the first few fields, while the point's corrected values
// are from two replaces at most.
func (v Version) RankOf(field int) RankRange {
	rank, distance := v.Rank(), uint64(v)>>keptAt&farKept
	kept := RankRange{rank - distance, rank - distance}
	switch noted := field < setBits; {
	case v.Sets(field):
		return RankRange{rank, rank}
	case v>>(correctedAt+field%correctedBits)&1 == 0 || noted && distance == 0:
		return RankRange{}
	case !noted:
		kept.Most = rank
	case v&mixedBit != 0:
		kept.Most = rank - 1
	}
	if distance == farKept {
		kept.Least = 1
	}
	return kept
}

// Sets reports whether the last replace is known to have set a field.
func (v Version) Sets(field int) bool { return field < setBits && v>>(1+field)&1 != 0 }
