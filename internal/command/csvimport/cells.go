package csvimport

import (
	"errors"
	"slices"
	"strings"
)

// encoding/csv does not serve here: after a quote that is never closed it takes all the following rows for one cell.

// maxRowLines is how many lines the quoted cells of one row may span.
const maxRowLines = 100

var errOpenQuote = errors.New("a quote opens a cell and is not closed")

// record is a row as the file has it.
type record struct {
	line  int
	cells []string
	// garbled lists the cells that have text after their closing quote. They keep their quotes.
	garbled []int
	// padded has the cells whose quotes hold spaces at either end, with those spaces.
	padded []paddedCell
	// opensQuoted is set if the first cell is in quotes.
	opensQuoted bool
	// unended is set if the text ends within the row.
	unended bool
	err     error
}

type paddedCell struct {
	column int
	text   string
}

// peekRecord cuts the row that starts at lines ahead into cells, and returns it with the number of
// lines that it takes. It appends to the given cells. A quoted cell may go on in the next line,
// unless isRow takes that line for a row of its own. It goes on even then if that line closes the
// cell, and completes a row that would not be one without it.
func (s *source) peekRecord(at int, cells []string, delimiter byte, isRow func([]string) bool) (record, int) {
	first := s.peek(at)
	if first.err != nil {
		return record{line: first.number, err: first.err}, 1
	}
	text := strings.TrimPrefix(first.text, "\ufeff")
	for n := 1; ; n++ {
		row, closed := split(text, delimiter, cells)
		row.line, row.unended = first.number, s.peek(at+n-1).unended
		if closed && (n == 1 || row.garbled == nil) {
			return row, n
		}
		next := s.peek(at + n)
		text += "\n" + next.text
		completes := func() bool {
			joined, _ := split(text, delimiter, nil)
			return strings.Contains(next.text, `"`) && !isRow(row.cells) && isRow(joined.cells)
		}
		if alone, _ := split(next.text, delimiter, nil); closed || next.err != nil || n == maxRowLines || isRow(alone.cells) && !completes() {
			return record{line: first.number, err: errOpenQuote}, 1
		}
	}
}

// split cuts text into trimmed cells. A quote is special only at the start of one. If the last cell's quote is not
// closed, it reports false, and the rest is cut as though that quote were text.
func split(text string, delimiter byte, cells []string) (row record, closed bool) {
	row.cells, closed = cells, true
	for {
		cell, rest, more := cutAt(text, delimiter, 0)
		cell = strings.TrimSpace(cell)
		if cell != "" && cell[0] == '"' {
			quoted := text[strings.IndexByte(text, '"'):]
			end := closingQuote(quoted)
			if end >= 0 {
				cell, rest, more = cutAt(quoted, delimiter, end)
			}
			switch {
			case end < 0:
				closed = false
			case strings.TrimSpace(cell[end+1:]) == "":
				whole := strings.ReplaceAll(cell[1:end], `""`, `"`)
				if cell = strings.TrimSpace(whole); cell != whole && cell != "" {
					row.padded = append(row.padded, paddedCell{len(row.cells), whole})
				}
				row.opensQuoted = row.opensQuoted || len(row.cells) == 0
			default:
				row.garbled = append(row.garbled, len(row.cells))
			}
		} else if cell != "" && cell[0] == '\'' {
			quoted := text[strings.IndexByte(text, '\''):]
			if whole, after, found := cutAt(quoted, delimiter, max(0, closingQuote(quoted))); inSingleQuotes(strings.TrimSpace(whole)) {
				cell, rest, more = strings.TrimSpace(whole), after, found
			}
		}
		if cell != "" && cell[0] == '\'' {
			cell = withoutApostrophes(cell)
		} else if len(cell) > 2 && cell[0] == '=' && cell[1] == '"' && cell[len(cell)-1] == '"' {
			// This is how a cell is kept as text for a spreadsheet.
			cell = strings.ReplaceAll(cell[2:len(cell)-1], `""`, `"`)
		}
		row.cells, text = append(row.cells, cell), rest
		if !more {
			return row, closed
		}
	}
}

func inSingleQuotes(cell string) bool { return closingQuote(cell) == len(cell)-1 }

// withoutApostrophes takes a cell that begins with an apostrophe. It removes a pair of single
// quotes, or the lone apostrophe that marks a spreadsheet's cell as text. The apostrophe of a Dutch
// name, such as 's-Gravenhage, stays.
func withoutApostrophes(cell string) string {
	switch {
	case inSingleQuotes(cell):
		return strings.TrimSpace(strings.ReplaceAll(cell[1:len(cell)-1], "''", "'"))
	case len(cell) > 2 && slices.Contains([]string{"s-", "s ", "t-", "t "}, cell[1:3]):
		return cell
	}
	return strings.TrimSpace(cell[1:])
}

// cutAt cuts text at the first delimiter from an index on.
func cutAt(text string, delimiter byte, from int) (before, after string, found bool) {
	i := strings.IndexByte(text[from:], delimiter)
	if i < 0 {
		return text, "", false
	}
	return text[:from+i], text[from+i+1:], true
}

// closingQuote returns the index of the quote that closes the one with which a text begins, or -1.
func closingQuote(quoted string) int {
	for i := 1; i < len(quoted); i++ {
		if quoted[i] == quoted[0] {
			if i+1 == len(quoted) || quoted[i+1] != quoted[0] {
				return i
			}
			i++
		}
	}
	return -1
}

// filled is the number of cells, not counting empty ones at the end.
func filled(cells []string) int {
	n := len(cells)
	for n > 0 && cells[n-1] == "" {
		n--
	}
	return n
}
