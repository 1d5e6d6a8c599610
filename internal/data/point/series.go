package point

// Series is some of one meter's points, in rising order of time.
type Series struct {
	Meter     []byte
	Partition uint32 // the partition that all these points were stored under
	Times     []int64
	Values    [][]Value // Values[field][i] belongs to Times[i]
}

// Summaries is some of one meter's cold buckets, in rising order of time.
type Summaries struct {
	Meter  []byte
	Times  []int64 // where each bucket starts
	Counts []int64 // how many points each bucket holds
	Fields []FieldSummaries
}

// FieldSummaries holds one field's figures for each bucket. Where a count is 0, the others are Missing.
type FieldSummaries struct {
	Counts        []int64
	Min, Max, Sum []Value
	// Flows is empty unless the selector asks for them, and some of the buckets have one.
	Flows []Flow
	// Lone may be set if the selector allows that. It then takes the place of the Flows, and Min, Max and Sum may hold anything.
	Lone LoneReadings
}

// LoneReadings are those of some buckets that have one reading each. A value is its integer with Scale decimal places.
type LoneReadings struct {
	Times, Integers []int64
	Scale           int
}

// Slice returns the figures of the buckets from index from up to to, which share f's memory.
func (f *FieldSummaries) Slice(from, to int) FieldSummaries {
	part := FieldSummaries{Counts: f.Counts[from:to], Min: f.Min[from:to], Max: f.Max[from:to], Sum: f.Sum[from:to]}
	part.Flows = f.Flows[min(from, len(f.Flows)):min(to, len(f.Flows))]
	if len(f.Lone.Times) > 0 {
		part.Lone = LoneReadings{f.Lone.Times[from:to], f.Lone.Integers[from:to], f.Lone.Scale}
	}
	return part
}

// Append adds the figures of one more bucket.
func (f *FieldSummaries) Append(count int64, least, greatest, sum Value) {
	f.Counts = append(f.Counts, count)
	f.Min = append(f.Min, least)
	f.Max = append(f.Max, greatest)
	f.Sum = append(f.Sum, sum)
}

// Cursor yields pieces in order of meter, then time. One meter may come as several pieces, none empty.
type Cursor[T any] interface {
	// Next returns the next piece, or nil at the end. The piece is valid until the next call.
	Next() (*T, error)
	Close()
}
