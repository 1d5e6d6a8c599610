package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/command/lines"
)

// This file finds where a file's rows begin, and accounts for the lines before them.

// The header must come within maxTitleLines.
const (
	maxTitleLines = 100
	delimiters    = ",;\t|"
	notUTF8       = "is not UTF-8; give the file's --encoding, such as windows-1252"
)

var errBeforeHeader = errors.New("the row comes before the header or the first whole row, so its columns are not known")

// A start is a line in which one delimiter gives a time's column and a value's.
type start struct {
	header
	// at counts the lines before it, and length is how many it takes.
	at, length int
	isRow      bool
}

// findStart takes the first line that names a time and a value. Where columns are given by position, it takes the
// first that has a time in its place, since a title may have as many cells under some other delimiter.
func (r *Reader) findStart() (start, error) {
	var widest []string
	var anyMatch *start
	for at := range maxTitleLines {
		first := r.text.peek(at)
		if errors.Is(first.err, io.EOF) || first.err != nil && anyMatch != nil {
			break
		}
		if errors.Is(first.err, lines.ErrTooLong) || strings.Contains(first.text, "\x00") {
			return start{}, fmt.Errorf("line %d is not text; save the file as CSV in UTF-8, or give its --encoding", first.number)
		} else if first.err != nil && !errors.Is(first.err, errUnended) {
			return start{}, first.err
		}
		var named *start
		var rows []start
		for _, delimiter := range []byte(delimiters) {
			row, n := r.text.peekRecord(at, nil, delimiter, r.holdsTime)
			s := start{header: matchHeader(row.cells, delimiter, r.options), at: at, length: n}
			if len(s.fields) > 0 && s.byName && !s.hasTimeAndValue() {
				s.header = matchHeader(r.stackedNames(at, row.cells, delimiter), delimiter, r.options)
			}
			switch {
			case !s.hasTimeAndValue():
			case r.options.timeByPosition() && s.problem == nil && r.times.recognises(s.timeText(row.cells)):
				s.isRow = true
				rows = append(rows, s)
			case !s.byName:
				s.isRow = s.holdsValue(row.cells)
				anyMatch = cmp.Or(anyMatch, &s)
			case named == nil || strings.ContainsAny(named.timeText(named.names), delimiters[1:]):
				// A delimiter that leaves others inside the cells is a poorer match.
				named = &s
			}
			if filled(row.cells) > max(1, filled(widest)) && (widest == nil || !looksLikeData(row.cells)) {
				widest = row.cells
			}
		}
		switch {
		case len(rows) > 0:
			return r.startOfRows(rows, first.number)
		case named != nil && looksLikeTime(named.timeText(named.names)):
			return start{}, noHeader(named.names, r.options)
		case named != nil:
			return *named, nil
		case first.err != nil:
			return start{}, fmt.Errorf("line %d: %w", first.number, first.err)
		}
	}
	if anyMatch != nil {
		return *anyMatch, nil
	}
	return start{}, noHeader(widest, r.options)
}

func (r *Reader) holdsTime(cells []string) bool {
	return looksLikeData(cells) || r.options.TimeFormat.layout != nil && slices.ContainsFunc(cells, r.times.recognises)
}

// startOfRows chooses among the ways to cut the first row, and returns that or the header above it.
func (r *Reader) startOfRows(ways []start, line int) (start, error) {
	if len(ways) > 1 && ways[0].delimiter == ',' && r.options.Decimal == ',' {
		ways = ways[1:]
	} else if ways[0].delimiter == ',' && r.options.Decimal == '.' {
		ways = ways[:1]
	}
	if len(ways) > 1 {
		return start{}, fmt.Errorf("line %d can be cut at %q or at %q; give --decimal . or --decimal , or a header", line, ways[0].delimiter, ways[1].delimiter)
	}
	found := ways[0]
	for at := found.at - 1; at >= 0; at-- {
		row, n := r.text.peekRecord(at, nil, found.delimiter, r.holdsTime)
		above := start{header: matchHeader(row.cells, found.delimiter, r.options), at: at, length: n}
		covers := len(row.cells) > slices.Max(found.used())
		switch {
		case found.isRow && found.isTitle(row.cells) && !isNamed(row.cells[min(len(row.cells)-1, max(found.time, found.date))], timeNames):
			return found, nil
		case filled(row.cells) == 0, found.isRow && covers && found.holdsValue(row.cells):
		case covers && above.hasTimeAndValue() && (found.isRow || filled(row.cells) == filled(found.names)) && !r.holdsTime(row.cells) && !found.holdsValue(row.cells):
			// Of a row of names and one of units, the header is the first.
			found = above
		default:
			return found, nil
		}
	}
	return found, nil
}

// begin takes the header, and passes over it and the lines before it.
func (r *Reader) begin(s start) error {
	switch first := r.text.peek(s.at); {
	case s.problem != nil && !utf8.ValidString(first.text):
		return fmt.Errorf("line %d %s", first.number, notUTF8)
	case s.problem != nil:
		return fmt.Errorf("line %d: %w", first.number, s.problem)
	}
	r.header, r.lastUsed = s.header, slices.Max(s.used())
	names, _ := r.text.peekRecord(s.at, nil, s.delimiter, r.holdsTime)
	r.header.opensQuoted = names.opensQuoted
	if !s.isRow && !slices.Equal(names.cells, s.names) {
		r.titles[titleKey(names.cells)] = atHeader
	}
	for at := range s.at {
		line := r.text.peek(at)
		row, closed := split(strings.TrimPrefix(line.text, "\ufeff"), s.delimiter, nil)
		switch {
		case !closed && s.isRow && slices.ContainsFunc(row.cells, r.times.recognises):
			r.ahead = append(r.ahead, record{line: line.number, err: errOpenQuote})
		case r.isEarlyRow(s, row.cells):
			r.ahead = append(r.ahead, record{line: line.number, err: errBeforeHeader})
		default:
			r.addTitle(row.cells, aboveHeader)
		}
	}
	if !s.isRow {
		r.text.skip(s.at + s.length)
		r.skipSubheads()
		return nil
	}
	r.text.skip(s.at)
	r.header.absent, r.header.names = true, s.names[:max(filled(s.names), r.lastUsed+1)]
	for i := range r.header.names {
		r.header.names[i] = strconv.Itoa(i + 1)
	}
	return nil
}

// timeNames are the usual ones of a time and of a date.
var timeNames = slices.Concat(usualNames["time"], usualNames["date"])

// isTitle reports whether a line above the first row is neither its header nor a damaged row. Such a line is a comment, a name with a
// colon, or words in fewer cells than the row has. Commas may have cut the row's numbers, so their count shows nothing.
func (s *start) isTitle(cells []string) bool {
	if filled(cells) == 0 {
		return false
	}
	isRemark := strings.HasPrefix(cells[0], "# ") || strings.HasSuffix(cells[0], ":")
	isNarrower := len(cells) < filled(s.names) && s.delimiter != ','
	return isRemark || isNarrower && !isNumeric(cells[min(len(cells)-1, max(s.time, s.date))])
}

// isEarlyRow reports whether a line before the start holds a reading, and so is no title.
func (r *Reader) isEarlyRow(s start, cells []string) bool {
	if len(cells) <= max(s.time, s.date) || s.isRow && s.isTitle(cells) {
		return false
	}
	when := s.timeText(cells)
	cells = slices.Concat(cells, make([]string, r.lastUsed))
	return s.holdsValue(cells) && (r.times.recognises(when) || r.options.timeByPosition() && (s.isRow || isNumeric(when)))
}

func noHeader(cells []string, options Options) error {
	switch shown := cells[:min(len(cells), 20)]; {
	case cells == nil:
		return errors.New("it is empty, or has no header of columns separated by commas, semicolons, tabs or bars")
	case looksLikeData(cells):
		return fmt.Errorf("it seems to have no header, but rows such as %.40q; give the columns' positions, as in --column time=1,meter=2,%s=3", shown, options.Fields[0])
	case !utf8.ValidString(strings.Join(cells, ",")):
		return fmt.Errorf("the header %.40q %s", shown, notUTF8)
	default:
		return fmt.Errorf("no header names both a time and one of the fields %s; the columns seem to be %.40q, so name them with --column time=NAME,%s=NAME, "+
			"or with --column field=NAME,value=NAME if each row names its field",
			strings.Join(options.Fields, ", "), shown, options.Fields[0])
	}
}

func looksLikeData(cells []string) bool { return slices.ContainsFunc(cells, looksLikeTime) }
