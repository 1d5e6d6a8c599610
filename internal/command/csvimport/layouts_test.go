package csvimport

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/test/breadth"
)

// A layout is a generated file, with the right answer for each of its lines.
type layout struct {
	rng       *rand.Rand
	options   Options
	delimiter string
	mark      string // the decimal one
	roles     []string
	ending    string
	spellTime func(time.Time) string
	exponents bool
	lines     []string

	points map[int]string // by line
	// A line in mayFail is refused or is read rightly, and reading may stop from line mayStop on.
	mayFail map[int]bool
	mayStop int
	// titles counts the lines that hold no reading, but for a first header and empty ones.
	titles, blank int
}

func oneOf[T any](l *layout, choices ...T) T { return choices[l.rng.IntN(len(choices))] }

func (l *layout) sometimes(oneIn int) bool { return l.rng.IntN(oneIn) == 0 }

var layoutZone = time.FixedZone("", -5*3600)

func (l *layout) chooseTimes() {
	as := func(format string) func(time.Time) string {
		return func(t time.Time) string { return t.In(layoutZone).Format(format) }
	}
	l.options.Zone = layoutZone
	switch l.rng.IntN(6) {
	case 0:
		l.options.Zone = oneOf(l, nil, time.UTC)
		l.spellTime = as(oneOf(l, time.RFC3339, "2006-01-02 15:04:05-07:00", "2006-01-02 15:04:05 -0700", "2006-01-02 15:04:05 GMT-07:00",
			"2006-01-02 15:04 (UTC-07:00)", "2 Jan 2006 15:04:05 GMT-0700", "2006-01-02 15:04:05 -07:00", "2006-01-02 15:04:05.000-07"))
	case 1:
		start, end := as(oneOf(l, "2006-01-02 15:04", "2006-01-02 15:04:05")), as(oneOf(l, "-15:04", " - 15:04", "-15:04:05"))
		l.options.Dash = PeriodEnd
		l.spellTime = func(t time.Time) string { return start(t) + end(t.Add(time.Hour)) }
	case 2:
		l.options.TimeFormat, l.spellTime = mustLayout("%d.%m.%Y %H.%M.%S"), as("02.01.2006 15.04.05")
	case 3:
		fraction := oneOf(l, "", l.mark+"000")
		l.spellTime = func(t time.Time) string { return fmt.Sprint(t.Unix()) + fraction }
	default:
		l.options.DateOrder = DayFirst
		l.spellTime = as(oneOf(l, "2006-01-02 15:04:05", "2006-01-02 15:04:05"+l.mark+"000", "2/1/2006 3:04 PM", "20060102150405", "20060102T150405"))
	}
}

func (l *layout) add(cells ...string) int {
	for i, cell := range cells {
		if strings.Contains(cell, l.delimiter) {
			cells[i] = strconv.Quote(cell)
		}
	}
	l.lines = append(l.lines, strings.Join(cells, l.delimiter)+l.ending)
	return len(l.lines)
}

func (l *layout) addHeader() {
	ending := l.ending
	l.ending = ""
	l.add(slices.Clone(l.roles)...)
	l.ending = ending
}

// addRow adds a reading, whose note is as given.
func (l *layout) addRow(note string) (line int) {
	at, meter := time.Date(2027, 3, 4, 9+len(l.lines), 0, 0, 0, time.UTC), oneOf(l, "a", "007", "north/f1")
	cells, values := map[string]string{"meter": meter, "time": l.spellTime(at), "note": note}, []string{}
	for _, field := range []string{"voltage", "load"} {
		value := float64(l.rng.IntN(4000)) / 4
		cells[field] = strconv.FormatFloat(value, 'f', 2, 64)
		if l.exponents {
			cells[field] = strconv.FormatFloat(value, 'E', 5, 64)
		}
		if l.sometimes(8) && note != "early" {
			cells[field] = oneOf(l, "", "NA", "-999.9", "-999.90")
		} else {
			values = append(values, fmt.Sprintf("{%s %v}", field, value))
		}
		cells[field] = strings.Replace(cells[field], ".", l.mark, 1)
	}
	var row []string
	for _, role := range l.roles {
		row = append(row, cells[role])
	}
	line = l.add(row...)
	if len(values) == 0 {
		l.points[line] = ""
	} else {
		l.points[line] = fmt.Sprintf("%s %s [%s]", meter, at.Format(time.RFC3339), strings.Join(values, " "))
	}
	return line
}

func newLayout(seed uint64) *layout {
	l := &layout{rng: rand.New(rand.NewPCG(seed, 7)), points: map[int]string{}, mayFail: map[int]bool{}, mayStop: 1 << 30}
	l.delimiter, l.mark, l.exponents = oneOf(l, ",", ";", "\t", "|"), oneOf(l, ".", ","), l.sometimes(4)
	l.options = Options{Fields: []string{"voltage", "load"}, Missing: []string{oneOf(l, "-999.9", "-999,9")}, Decimal: l.mark[0]}
	l.ending = oneOf(l, "", "", l.delimiter)
	l.roles = []string{"meter", "time", "voltage", "load"}
	l.rng.Shuffle(len(l.roles), func(i, j int) { l.roles[i], l.roles[j] = l.roles[j], l.roles[i] })
	l.roles = append(l.roles, "note")
	l.options.Ignore = append(l.options.Ignore, strconv.Itoa(len(l.roles)))
	l.chooseTimes()
	headed, byPosition := l.sometimes(2), l.sometimes(3)
	if byPosition || !headed {
		l.options.Columns = map[string]string{}
		for i, role := range l.roles[:4] {
			l.options.Columns[role] = fmt.Sprint(i + 1)
		}
	}
	for range l.rng.IntN(3) {
		wordy := strings.Join([]string{"Readings", "hourly", "checked", "final"}, map[bool]string{true: ";", false: ","}[l.delimiter == ","])
		l.lines = append(l.lines, oneOf(l, "Export of site 7", "Created"+l.delimiter+"2027-03-05 10:00", wordy))
		l.titles++
	}
	if headed && l.options.Columns == nil && l.sometimes(4) {
		for range 1 + l.rng.IntN(3) {
			l.mayFail[l.addRow("early")] = true
		}
	}
	if headed {
		l.addHeader()
	}
	l.addBody(headed)
	return l
}

func (l *layout) addBody(headed bool) {
	l.addRow("ok")
	for range 2 + l.rng.IntN(12) {
		switch l.rng.IntN(20) {
		case 0:
			l.lines = append(l.lines, oneOf(l, "", l.delimiter+l.delimiter))
		case 1:
			l.mayFail[l.addRow(`"check seal`)] = true
			l.addRow("ok")
		case 2:
			l.addRow(`conduit 3/4"`)
		case 3:
			if headed {
				l.addHeader()
				l.titles++
			}
		case 4:
			a, b := l.rng.IntN(2), 2+l.rng.IntN(2)
			l.roles[a], l.roles[b] = l.roles[b], l.roles[a]
			l.addHeader()
			l.mayStop = min(l.mayStop, len(l.lines))
		case 5:
			l.roles[0], l.roles[3] = l.roles[3], l.roles[0]
			names := []string{"Anlage", "Zeit", "U (V)", "P", "Notiz"}
			l.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			l.mayFail[l.add(names...)] = true
			l.mayStop = min(l.mayStop, len(l.lines))
			l.mayFail[l.addRow("ok")] = true
			return
		default:
			l.addRow("ok")
		}
	}
}

// check reads the file, and returns how that differs from the right answer.
func (l *layout) check() error {
	r, err := NewReader(strings.NewReader(strings.Join(l.lines, "\n")+"\n"), l.options)
	if err != nil {
		return err
	}
	for {
		p, line, err := r.Next()
		got := fmt.Sprint(p.Meter, " ", p.Time.UTC().Format(time.RFC3339Nano), " ", p.Values)
		switch {
		case errors.Is(err, io.EOF):
			return l.checkRest(r, len(l.lines)+1)
		case errors.As(err, new(*RowError)) && l.mayFail[line]:
		case err != nil && line >= l.mayStop && !errors.As(err, new(*RowError)):
			return l.checkRest(r, line)
		case err != nil:
			return err
		case got != l.points[line]:
			return fmt.Errorf("line %d gave %s, want %s", line, got, l.points[line])
		}
		delete(l.points, line)
	}
}

// checkRest sees to it that the lines before end which were neither read nor refused are counted.
func (l *layout) checkRest(r *Reader, end int) error {
	for line, point := range l.points {
		if line < end && point != "" {
			return fmt.Errorf("line %d has vanished", line)
		} else if line < end {
			l.blank++
		}
	}
	if r.Blank != l.blank || end > len(l.lines) && r.Titles != l.titles {
		return fmt.Errorf("%d blank rows and %d titles are counted, of %d and %d", r.Blank, r.Titles, l.blank, l.titles)
	}
	return nil
}

func TestEveryLineOfAGeneratedLayoutIsReadRightlyOrAccountedFor(t *testing.T) {
	failures := 0
	for seed := range uint64(breadth.Of(2000, 30_000)) {
		l := newLayout(seed)
		if err := l.check(); err != nil {
			t.Errorf("seed %d: %v\ncolumns %v, dash %q, decimal %s\n%s", seed, err, l.options.Columns, l.options.Dash, l.mark, strings.Join(l.lines, "\n"))
			if failures++; failures == 3 {
				return
			}
		}
	}
}
