package point

// Version says which edit gave a point its values. That of an ordinary write is 0. Versions are stored, and fit the mantissa of a Value.
type Version int64

// The lowest bit of a Version is set for a replace. Then come a bit for each of the first versionFields, and the edit's number.
const versionFields = 16

// MaxEdit is the highest number that an edit can have.
const MaxEdit = MantissaLimit>>(1+versionFields) - 1

// ImportedBy returns the version of the points that an import adds.
func ImportedBy(edit uint64) Version { return Version(edit << (1 + versionFields)) }

// ReplacedBy returns the version of the points that a replace sends.
func ReplacedBy(edit uint64) Version { return ImportedBy(edit) | 1 }

// Edit returns the number of the import or the replace, or 0.
func (v Version) Edit() uint64 { return uint64(v) >> (1 + versionFields) }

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

// Setting returns the version with a note that its replace has set some fields. It can note only the first few.
func (v Version) Setting(fields FieldSet) Version {
	return v | Version(fields&FirstFields(versionFields))<<1
}

// Set returns the fields that the replace is known to have set. The point may have kept its others from earlier versions.
func (v Version) Set() FieldSet { return FieldSet(v>>1) & FirstFields(versionFields) }
