package export

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/xml"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// The workbook is written by hand because the library for it fills its tables whenever the program starts, which doubles the time
// of a short command. The tests read the result with that library.

const (
	rowsSheet  = "readings"
	aboutSheet = "about"
	sheetRows  = 1 << 20

	schemas   = "http://schemas.openxmlformats.org/"
	relations = schemas + "officeDocument/2006/relationships"
	mainSpace = `xmlns="` + schemas + `spreadsheetml/2006/main"`
	partType  = "application/vnd.openxmlformats-officedocument.spreadsheetml."
	// These name the styles below. The first keeps a cell text even when it is edited.
	textStyle, timeStyle = ` s="1"`, ` s="2"`
)

// fixedParts is all of a workbook but its sheets.
var fixedParts = [][2]string{
	{"[Content_Types].xml", `<Types xmlns="` + schemas + `package/2006/content-types">
<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>
<Default Extension="xml" ContentType="` + partType + `worksheet+xml"/>
<Override PartName="/xl/workbook.xml" ContentType="` + partType + `sheet.main+xml"/>
<Override PartName="/xl/styles.xml" ContentType="` + partType + `styles+xml"/></Types>`},
	{"_rels/.rels", `<Relationships xmlns="` + schemas + `package/2006/relationships">
<Relationship Id="rId1" Type="` + relations + `/officeDocument" Target="xl/workbook.xml"/></Relationships>`},
	{"xl/workbook.xml", `<workbook ` + mainSpace + ` xmlns:r="` + relations + `"><bookViews><workbookView/></bookViews><sheets>
<sheet name="` + rowsSheet + `" sheetId="1" r:id="rId1"/><sheet name="` + aboutSheet + `" sheetId="2" r:id="rId2"/></sheets></workbook>`},
	{"xl/_rels/workbook.xml.rels", `<Relationships xmlns="` + schemas + `package/2006/relationships">
<Relationship Id="rId1" Type="` + relations + `/worksheet" Target="worksheets/sheet1.xml"/>
<Relationship Id="rId2" Type="` + relations + `/worksheet" Target="worksheets/sheet2.xml"/>
<Relationship Id="rId3" Type="` + relations + `/styles" Target="styles.xml"/></Relationships>`},
	{"xl/styles.xml", `<styleSheet ` + mainSpace + `><numFmts count="1"><numFmt numFmtId="164" formatCode="yyyy-mm-dd hh:mm:ss"/></numFmts>
<fonts count="1"><font><sz val="11"/><name val="Calibri"/></font></fonts>
<fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills>
<borders count="1"><border/></borders><cellStyleXfs count="1"><xf/></cellStyleXfs>
<cellXfs count="3"><xf/><xf numFmtId="49" applyNumberFormat="1"/><xf numFmtId="164" applyNumberFormat="1"/></cellXfs>
<cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles></styleSheet>`},
}

// Workbook writes an Excel workbook with the columns of a router's CSV. Ids are text, and times are those of the
// zone's clocks. A second sheet names the zone and the range. Nothing is written unless the answer is whole and fits.
func Workbook(out io.Writer, rows *client.Rows, fields []string, zone *time.Location) error {
	b := newBook(zone)
	names := columnNames(fields)
	if rows.HasPosted() {
		names = append(names, "posted")
	}
	b.textRow(names...)
	for rows.Next() {
		if b.row == sheetRows {
			return errSheetFull
		}
		b.addRow(rows.Row(), fields)
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return b.finish(out, rows.Extent())
}

var errSheetFull = fmt.Errorf("a worksheet holds only %d rows; ask for less, or for csv or parquet", sheetRows-1)

// newBook returns a book whose sheet of rows has begun.
func newBook(zone *time.Location) *book {
	var file bytes.Buffer
	b := &book{file: &file, archive: zip.NewWriter(&file), text: bufio.NewWriterSize(nil, 64<<10), zone: zone}
	b.archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.BestSpeed) })
	for _, part := range fixedParts {
		b.beginPart(part[0], part[1])
	}
	b.beginSheet(1, `<sheetViews><sheetView workbookViewId="0"><pane ySplit="1" topLeftCell="A2" activePane="bottomLeft" state="frozen"/></sheetView></sheetViews>`)
	return b
}

// finish ends the sheet of rows, and writes the whole book.
func (b *book) finish(out io.Writer, extent client.Extent) error {
	b.endSheet()
	b.describe(extent)
	if err := cmp.Or(b.err, b.text.Flush(), b.archive.Close()); err != nil {
		return err
	}
	_, err := b.file.WriteTo(out)
	return err
}

func columnNames(fields []string) []string {
	names := []string{"meter"}
	if len(fields) > 0 {
		names = append(append(names, "time", "end", "count"), fields...)
	}
	for _, name := range fields {
		names = append(names, name+".count", name+".min", name+".max", name+".sum")
	}
	return names
}

// book writes the parts of a workbook in turn, and keeps the first error.
type book struct {
	file        *bytes.Buffer
	archive     *zip.Writer
	text        *bufio.Writer // of the present part
	zone        *time.Location
	row, column int // the present row counts from 1, and the next column from 0
	err         error
}

func (b *book) write(text string) { _, _ = b.text.WriteString(text) } // Flush reports an error.

func (b *book) beginPart(name, text string) {
	flushErr := b.text.Flush()
	part, err := b.archive.Create(name)
	b.err = cmp.Or(b.err, flushErr, err)
	if err != nil {
		part = io.Discard
	}
	b.text.Reset(part)
	b.write(xml.Header + text)
}

func (b *book) beginSheet(number int, views string) {
	b.row = 0
	b.beginPart(fmt.Sprintf("xl/worksheets/sheet%d.xml", number),
		`<worksheet `+mainSpace+`>`+views+`<cols><col min="1" max="3" width="22" customWidth="1"/></cols><sheetData>`)
}

func (b *book) endSheet() { b.write(`</sheetData></worksheet>`) }

func (b *book) beginRow() {
	b.row, b.column = b.row+1, 0
	_, _ = b.text.Write(append(strconv.AppendInt(append(b.text.AvailableBuffer(), `<row r="`...), int64(b.row), 10), `">`...))
}

// beginCell returns the start of the next cell's tag, for the caller to finish and write.
func (b *book) beginCell(style string) []byte {
	tag := append(b.text.AvailableBuffer(), `<c r="`...)
	if b.column >= 26 {
		tag = append(tag, byte('A'+b.column/26-1))
	}
	tag = strconv.AppendInt(append(tag, byte('A'+b.column%26)), int64(b.row), 10)
	b.column++
	return append(append(tag, '"'), style...)
}

var spelledCharacter = regexp.MustCompile(`^_x[0-9A-Fa-f]{4}_`)

// guardSpellings keeps a spreadsheet from reading _x0041_ as the letter A, by spelling the first character that way. It changes
// nothing else, since some readers undo no spelling.
func guardSpellings(text string) (guarded []byte) {
	for i := range len(text) {
		if guarded = append(guarded, text[i]); text[i] == '_' && spelledCharacter.MatchString(text[i:]) {
			guarded = append(guarded, "x005F_"...)
		}
	}
	return guarded
}

func (b *book) textCell(text string) {
	_, _ = b.text.Write(append(b.beginCell(textStyle), ` t="inlineStr"><is><t xml:space="preserve">`...))
	_ = xml.EscapeText(b.text, guardSpellings(text))
	b.write(`</t></is></c>`)
}

// numberCell leaves the cell empty if the number is not finite.
func (b *book) numberCell(style string, n float64) {
	if math.IsNaN(n) || math.IsInf(n, 0) {
		b.column++
		return
	}
	_, _ = b.text.Write(append(strconv.AppendFloat(append(b.beginCell(style), `><v>`...), n, 'g', -1, 64), `</v></c>`...))
}

// timeCell writes a spreadsheet's time: the days since the end of 1899 on the zone's clocks.
func (b *book) timeCell(t time.Time) {
	if t.IsZero() {
		b.column++
		return
	}
	const unixEpochDay, daySeconds = 25569, 24 * 60 * 60
	_, offset := t.In(b.zone).Zone()
	b.numberCell(timeStyle, unixEpochDay+(float64(t.Unix()+int64(offset))+float64(t.Nanosecond())/1e9)/daySeconds)
}

func (b *book) textRow(cells ...string) {
	b.beginRow()
	for _, text := range cells {
		b.textCell(text)
	}
	b.write(`</row>`)
}

func (b *book) idCell(id string) {
	if strings.ContainsFunc(id, func(r rune) bool { return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff }) {
		// XML cannot hold these, and replacing them would make two ids one.
		id = strconv.Quote(id)
	}
	b.textCell(id)
}

func (b *book) addRow(row *client.Row, fields []string) {
	b.beginRow()
	b.idCell(row.Meter)
	if len(fields) > 0 {
		b.timeCell(row.Time)
		b.timeCell(row.End)
		b.numberCell("", float64(row.Count))
	}
	for _, name := range fields {
		b.numberCell("", field(row, name).Mean())
	}
	for i := 0; i < len(fields) && row.IsSummary(); i++ {
		f := field(row, fields[i])
		b.numberCell("", float64(f.Count))
		if f.Count == 0 {
			b.column += 3
			continue
		}
		for _, n := range [...]float64{f.Min, f.Max, f.Sum} {
			b.numberCell("", n)
		}
	}
	if !row.Posted.IsZero() {
		b.column += 4 * len(fields)
		b.timeCell(row.Posted)
	}
	b.write(`</row>`)
}

func (b *book) describe(extent client.Extent) {
	spell := func(t time.Time) string {
		if t.IsZero() {
			return ""
		}
		return t.In(b.zone).Format(time.RFC3339Nano)
	}
	b.beginSheet(2, "")
	for _, fact := range [][]string{
		{"zone of the times", b.zone.String()}, {"exact from", spell(extent.From)}, {"exact to", spell(extent.To)},
		{"expired before", spell(extent.RetainedFrom)}, {"silent since", spell(extent.Since)}, {"more meters after", extent.Next},
		{"leaves out meters last heard before", spell(extent.LookedBackTo)}, {"first step begins", spell(extent.FirstStep)}, {"cluster", extent.Cluster},
	} {
		if fact[1] != "" {
			b.textRow(fact...)
		}
	}
	for _, warning := range extent.Warnings() {
		b.textRow("warning", warning)
	}
	if extent.Unplaced != 0 {
		b.textRow("energy that no row has", strconv.FormatFloat(extent.Unplaced, 'g', -1, 64))
	}
	b.endSheet()
}
