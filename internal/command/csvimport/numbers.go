package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var missingMarks = []string{"", "?", "-", "--", "–", "—", "NA", "N/A", "#N/A", "NaN", "null", "none", `\N`}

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
}

// learn takes the decimal mark from a cell that can be read in only one way.
func (r *numberReader) learn(cell string) {
	if r.mark != 0 || !strings.ContainsAny(cell, ".,") {
		return
	}
	if m := fractional.FindStringSubmatch(cell); m != nil && !strings.Contains(m[1], m[2]) && !eitherWay.MatchString(cell) {
		r.mark = m[2][0]
	}
}

func (r *numberReader) read(cell string, delimiter rune) (value float64, present bool, err error) {
	if slices.Contains(r.missing, cell) {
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
				fmt.Errorf("%s could be a fraction or thousands; give --decimal . or --decimal ,", cell),
				func() bool { return r.mark != 0 },
			}
		}
		r.mark = '.'
	}
	value, err = r.parse(text)
	if err != nil && slices.ContainsFunc(missingMarks, func(mark string) bool { return strings.EqualFold(mark, cell) }) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, fmt.Errorf("%.40q %w", cell, err)
	}
	return value, true, nil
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
