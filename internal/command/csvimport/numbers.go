package csvimport

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

const groupMarks = `' \x{a0}\x{202f}\x{2019}`

var (
	// fractional captures the whole part, the last mark and the fraction.
	fractional = regexp.MustCompile(`^[-+]?([\d.,` + groupMarks + `]*)([.,])(\d+)(?:[eE][-+]?\d+)?$`)
	// grouped is, for each decimal mark, a number whose thousands are set apart.
	grouped = map[byte]*regexp.Regexp{
		'.': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:[,` + groupMarks + `]\d{3})+(?:\.\d+)?$`),
		',': regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:[.` + groupMarks + `]\d{3})+(?:,\d+)?$`),
	}
	// eitherWay could be a fraction or a thousand times as much.
	eitherWay = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
)

// numberReader reads the values of one file, all of which have the same decimal mark.
type numberReader struct {
	mark    byte
	stated  bool
	missing []string
	// missingValues are those of the marks that are numbers, which a file may spell in other ways.
	missingValues []float64
}

func newNumberReader(o Options) numberReader {
	r := numberReader{mark: o.Decimal, stated: o.Decimal != 0, missing: o.Missing}
	for _, text := range o.Missing {
		for _, mark := range []byte{o.Decimal, '.', ','} {
			own := numberReader{mark: mark, stated: true}
			if value, err := own.parse(strings.Replace(strings.TrimSpace(text), "−", "-", 1)); err == nil {
				r.missingValues = append(r.missingValues, value)
				break
			}
		}
	}
	return r
}

func (r *numberReader) isGivenMark(cell string) bool {
	return slices.ContainsFunc(r.missing, func(mark string) bool { return strings.EqualFold(mark, cell) })
}

func (r *numberReader) isMissing(cell string) bool {
	return marks.IsMissing(cell) || r.isGivenMark(cell)
}

var anyNumber = regexp.MustCompile(`^[-+−]?[\d.,` + groupMarks + `]*\d(?:[eE][-+]?\d+)?$`)

func looksLikeNumber(cell string) bool { return anyNumber.MatchString(cell) }

// learn takes the decimal mark from a cell that can be read in only one way.
func (r *numberReader) learn(cell string) {
	if r.mark != 0 || !strings.ContainsAny(cell, ".,") {
		return
	}
	if m := fractional.FindStringSubmatch(cell); m != nil && !strings.Contains(m[1], m[2]) && !eitherWay.MatchString(cell) {
		r.mark = m[2][0]
	}
}

func (r *numberReader) read(cell string, delimiter byte) (value float64, present bool, err error) {
	if value, ok := r.plain(cell); ok {
		return value, !slices.Contains(r.missingValues, value), nil
	}
	if cell == "" || r.isGivenMark(cell) {
		return 0, false, nil
	}
	text := strings.Replace(cell, "−", "-", 1)
	if r.mark == 0 {
		r.learn(text)
	}
	if r.mark == 0 && eitherWay.MatchString(text) {
		// Where commas separate the cells, a point is the decimal mark.
		if delimiter != ',' || strings.Contains(text, ",") {
			return 0, false, undecided{
				error:   fmt.Errorf("%s could be a fraction or thousands; give --decimal . or --decimal ,", cell),
				settled: func() bool { return r.mark != 0 },
			}
		}
		r.mark = '.'
	}
	value, err = r.parse(text)
	if err != nil && marks.IsMissing(cell) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, fmt.Errorf("%.40q %w", cell, err)
	}
	return value, !slices.Contains(r.missingValues, value), nil
}

// plain reads the usual cell: a few digits, perhaps with the file's decimal mark among them. Its digits and its power
// of ten are both exact in a float64, so their quotient is correctly rounded.
func (r *numberReader) plain(cell string) (value float64, ok bool) {
	const exactDigits = 15
	if cell == "" || len(cell) > exactDigits || !isDigit(cell[0]) || slices.Contains(r.missing, cell) {
		return 0, false
	}
	digits, places := 0, 0
	for i := range len(cell) {
		switch c := cell[i]; {
		case isDigit(c):
			digits = 10*digits + int(c-'0')
		case c == r.mark && c != 0 && places == 0 && i < len(cell)-1:
			places = len(cell) - 1 - i
		default:
			return 0, false
		}
	}
	return float64(digits) / math.Pow10(places), true
}

func (r *numberReader) parse(text string) (float64, error) {
	mark, other := byte('.'), ','
	if r.mark == ',' {
		mark, other = ',', '.'
	}
	foreign := func(c rune) bool { return (c < '0' || c > '9') && c != rune(mark) && !strings.ContainsRune("+-eE", c) }
	if strings.ContainsFunc(text, foreign) {
		if strings.ContainsRune(text, other) && fractional.MatchString(text) && (!grouped[mark].MatchString(text) || !r.stated && eitherWay.MatchString(text)) {
			return 0, fmt.Errorf("does not have the file's decimal mark %q; --decimal says which is meant", mark)
		}
		if !grouped[mark].MatchString(text) {
			return 0, errNoNumber
		}
		text = strings.Join(strings.FieldsFunc(text, foreign), "")
	}
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil {
		return 0, errNoNumber
	}
	return value, nil
}

var errNoNumber = errors.New("is not a number; if it marks a missing value, give it with --missing")
