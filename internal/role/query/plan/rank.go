package plan

import "github.com/veltra-grid/wattshed/internal/data/point"

// A Condition says which reduced rows are kept. It is one of the types in this package.
type Condition interface{ condition() }

// Outside keeps the rows of a Summary by meter in which the field fell below Low or rose above High.
type Outside struct {
	Field     int
	Low, High float64
}

// Before keeps the meters whose Last row ends before Since. A cold bucket does not tell when in it a meter was heard, so a Since
// that may be cold moves back to the start of its bucket, and the answer says so.
type Before struct{ Since int64 }

func (Outside) condition() {}
func (Before) condition()  {}

// Statistic is a figure that can be read from a field's summary.
type Statistic uint8

// The statistics.
const (
	Mean Statistic = iota
	Min
	Max
	Sum
	Count
)

// Statistics maps the public name of each Statistic to it.
var Statistics = map[string]Statistic{"mean": Mean, "min": Min, "max": Max, "sum": Sum, "count": Count}

// Of returns the statistic of row i, whose count must not be 0.
func (s Statistic) Of(f *point.FieldSummaries, i int) float64 {
	switch s {
	case Min:
		return f.Min[i].Float()
	case Max:
		return f.Max[i].Float()
	case Sum:
		return f.Sum[i].Float()
	case Count:
		return float64(f.Counts[i])
	}
	return mean(f, i)
}

// mean returns the mean of row i. It divides a decimal sum with one rounding, so that equal means are the same number.
// If all values are the same it returns that value bit for bit, since a sum would lose the sign of -0.
func mean(f *point.FieldSummaries, i int) float64 {
	if f.Min[i] == f.Max[i] {
		return f.Min[i].Float()
	}
	if mantissa, scale, ok := f.Sum[i].Decimal(); ok {
		return float64(mantissa) / (float64(f.Counts[i]) * float64(point.Pow10[scale]))
	}
	return f.Sum[i].Float() / float64(f.Counts[i])
}

// Ranking orders summaries by a statistic of one field, highest first unless Ascending. Rows that tie stay in order of
// meter, and those without the field are left out.
type Ranking struct {
	Field     int
	By        Statistic
	Ascending bool
}

// Score is higher for a row that comes earlier.
func (r Ranking) Score(rows *point.Summaries, i int) float64 {
	if r.Ascending {
		return -r.By.Of(&rows.Fields[r.Field], i)
	}
	return r.By.Of(&rows.Fields[r.Field], i)
}
