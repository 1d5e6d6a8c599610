package point

// Version says which edit gave a point its values. That of an ordinary write is 0. Versions are stored, and fit the mantissa of a Value.
type Version int64

// The lowest bit of a Version is set for a replace. Then come the bits of Set, those of Corrected, and the edit's number.
const (
	setBits, correctedBits = 12, 8
	correctedAt            = 1 + setBits
	editAt                 = correctedAt + correctedBits
)

// MaxEdit is the highest number that an edit can have.
const MaxEdit = MantissaLimit>>editAt - 1

// ImportedBy returns the version of the points that an import adds.
func ImportedBy(edit uint64) Version { return Version(edit << editAt) }

// ReplacedBy returns the version of the points that a replace sends.
func ReplacedBy(edit uint64) Version { return ImportedBy(edit) | 1 }

// Edit returns the number of the import or the replace, or 0.
func (v Version) Edit() uint64 { return uint64(v) >> editAt }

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

// Setting returns the version with a note that its replace has set some fields.
func (v Version) Setting(fields FieldSet) Version {
	for field := range fields.All() {
		v |= 1 << (correctedAt + field%correctedBits)
	}
	return v | Version(fields&FirstFields(setBits))<<1
}

// After returns the version of a point that has kept some values of another version.
func (v Version) After(other Version) Version {
	return v | other&Version(FirstFields(correctedBits)<<correctedAt)
}

// Set returns those of the first few fields that the replace itself has set.
func (v Version) Set() FieldSet { return FieldSet(v>>1) & FirstFields(setBits) }

// Corrected returns all the fields that this replace or an earlier one has set. It may have others too, since fields share its bits.
func (v Version) Corrected() FieldSet {
	const eachByte = 0x0101010101010101
	return (FieldSet(v>>correctedAt) & FirstFields(correctedBits)) * eachByte
}
