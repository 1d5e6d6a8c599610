package export

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"

	"github.com/veltra-grid/wattshed/client"
)

const (
	rowsSheet  = "readings"
	aboutSheet = "about"
	timeFormat = "yyyy-mm-dd hh:mm:ss"
	// textFormat is the built-in format that keeps a cell text even when it is edited.
	textFormat = 49
	wideColumn = 22
)

// Workbook writes an Excel workbook with the columns of a router's CSV. Ids are text, and times are those of the
// zone's clocks. A second sheet names the zone and the range. Nothing is written unless the answer is whole and fits.
func Workbook(out io.Writer, rows *client.Rows, fields []string, zone *time.Location) error {
	book := excelize.NewFile()
	defer book.Close()
	s, err := newSheet(book, fields, zone)
	for err == nil && rows.Next() {
		if s.rows == excelize.TotalRows {
			return fmt.Errorf("a worksheet holds only %d rows; ask for less, or for csv or parquet", excelize.TotalRows-1)
		}
		err = s.add(s.cells(rows.Row()))
	}
	if err = cmp.Or(err, rows.Err()); err != nil {
		return err
	}
	if err := cmp.Or(s.stream.Flush(), describe(book, rows.Extent(), zone)); err != nil {
		return err
	}
	return book.Write(out)
}

type sheet struct {
	stream         *excelize.StreamWriter
	fields         []string
	zone           *time.Location
	text, dateTime int // styles
	rows           int
	row            []any
}

func newSheet(book *excelize.File, fields []string, zone *time.Location) (*sheet, error) {
	if err := book.SetSheetName(book.GetSheetName(0), rowsSheet); err != nil {
		return nil, err
	}
	text, textErr := book.NewStyle(&excelize.Style{NumFmt: textFormat})
	dateTime, timeErr := book.NewStyle(&excelize.Style{CustomNumFmt: new(timeFormat)})
	stream, err := book.NewStreamWriter(rowsSheet)
	if err := cmp.Or(textErr, timeErr, err); err != nil {
		return nil, err
	}
	head := []any{"meter"}
	if len(fields) > 0 {
		head = append(head, "time", "end", "count")
	}
	for _, name := range fields {
		head = append(head, name)
	}
	for _, name := range fields {
		head = append(head, name+".count", name+".min", name+".max", name+".sum")
	}
	s := &sheet{stream: stream, fields: fields, zone: zone, text: text, dateTime: dateTime}
	frozenHead := &excelize.Panes{Freeze: true, YSplit: 1, TopLeftCell: "A2", ActivePane: "bottomLeft"}
	return s, cmp.Or(stream.SetColWidth(1, 3, wideColumn), stream.SetPanes(frozenHead), s.add(head))
}

func (s *sheet) add(cells []any) error {
	s.rows++
	return s.stream.SetRow("A"+strconv.Itoa(s.rows), cells)
}

// cells are valid until the next call. A nil one is empty.
func (s *sheet) cells(row *client.Row) []any {
	id := row.Meter
	if strings.ContainsFunc(id, func(r rune) bool { return r < ' ' && r != '\t' && r != '\n' && r != '\r' }) {
		// XML cannot hold these, and replacing them would make two ids one.
		id = strconv.Quote(id)
	}
	s.row = append(s.row[:0], excelize.Cell{StyleID: s.text, Value: id})
	if len(s.fields) == 0 {
		return s.row
	}
	s.row = append(s.row, s.instant(row.Time), s.instant(row.End), row.Count)
	for _, name := range s.fields {
		s.row = append(s.row, finite(field(row, name).Mean()))
	}
	for i := 0; i < len(s.fields) && row.IsSummary(); i++ {
		if f := field(row, s.fields[i]); f.Count > 0 {
			s.row = append(s.row, f.Count, f.Min, f.Max, finite(f.Sum))
		} else {
			s.row = append(s.row, 0, nil, nil, nil)
		}
	}
	return s.row
}

func finite(v float64) any {
	if math.IsNaN(v) {
		return nil
	}
	return v
}

// instant is a spreadsheet's time: the days since the end of 1899 on the zone's clocks.
func (s *sheet) instant(t time.Time) any {
	if t.IsZero() {
		return nil
	}
	const unixEpochDay, daySeconds = 25569, 24 * 60 * 60
	_, offset := t.In(s.zone).Zone()
	seconds := float64(t.Unix()+int64(offset)) + float64(t.Nanosecond())/1e9
	return excelize.Cell{StyleID: s.dateTime, Value: unixEpochDay + seconds/daySeconds}
}

func describe(book *excelize.File, extent client.Extent, zone *time.Location) error {
	spell := func(t time.Time) string {
		if t.IsZero() {
			return ""
		}
		return t.In(zone).Format(time.RFC3339Nano)
	}
	facts := [][]string{
		{"zone of the times", zone.String()}, {"exact from", spell(extent.From)}, {"exact to", spell(extent.To)},
		{"expired before", spell(extent.RetainedFrom)}, {"more meters after", extent.Next},
	}
	_, err := book.NewSheet(aboutSheet)
	for i, fact := range slices.DeleteFunc(facts, func(fact []string) bool { return fact[1] == "" }) {
		err = cmp.Or(err, book.SetSheetRow(aboutSheet, "A"+strconv.Itoa(i+1), &fact))
	}
	return cmp.Or(err, book.SetColWidth(aboutSheet, "A", "B", wideColumn))
}
