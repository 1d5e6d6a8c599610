package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A tableKind is labels or exchanges, as a router imports them.
type tableKind struct {
	// name is that of their command, and example a header.
	name, example string
	// begin reads a table's header.
	begin func(agent *member.Agent, token string, header []string, p precision) (*tableImport, error)
}

// tableImport is the import of one table.
type tableImport struct {
	*labelling.Import
	// meter is the column of the ids.
	meter int
	// read checks a row, and add then takes it.
	read func(cells []string) error
	add  func() error
}

// serve returns the handler that imports a table in one of the turns.
func (k tableKind) serve(agent *member.Agent, turns *sched.Semaphore) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		connection, result := http.NewResponseController(w), labelling.Result{}
		current, err := formed(agent.View())
		switch {
		case err != nil:
		case current.Settings.ColdURL == "":
			err = rpc.Errorf(rpc.Invalid, "%s are kept in the cold store, and this cluster has none; add one with `wattshed settings --cold-url`", k.name)
		case !turns.Acquire(1, labelPause):
			err = fmt.Errorf("this node is importing %d other tables; send this one again", importsAtOnce)
		default:
			result, err = k.importTable(agent, r, patientBody{r, connection})
			turns.Release(1)
			if rpc.CodeOf(err) == rpc.Invalid {
				err = cmp.Or(context.Cause(r.Context()), err)
			}
		}
		_ = connection.SetWriteDeadline(time.Now().Add(jsonTimeout)) // It fails only on a connection that is closed.
		if err != nil {
			writeReadError(w, err)
			return
		}
		writeJSON(w, http.StatusOK, result)
	}
}

// patientBody lets a body take any time while it keeps coming, and its request is not stopped.
type patientBody struct {
	request    *http.Request
	connection *http.ResponseController
}

func (b patientBody) Read(p []byte) (int, error) {
	_ = b.connection.SetReadDeadline(time.Now().Add(labelPause)) // It fails only on a connection that is closed.
	defer func() { _ = b.connection.SetReadDeadline(time.Time{}) }()
	ctx := b.request.Context()
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	defer context.AfterFunc(ctx, func() { _ = b.connection.SetReadDeadline(time.Now()) })()
	return b.request.Body.Read(p)
}

// importTable makes a version of a table in CSV. One bad row refuses the whole table.
func (k tableKind) importTable(agent *member.Agent, r *http.Request, body io.Reader) (result labelling.Result, err error) {
	f := &readForm{values: r.URL.Query()}
	replace := f.choice("replace", "false", "true") == "true"
	f.precision, _ = parsePrecision(f.text("precision")) // The route has checked it.
	if replace && accessOf(r).IsLimited() {
		return result, rpc.Errorf(rpc.Denied, "replace drops the %s of all meters, and the token is limited to some", k.name)
	}
	if r.Header.Get("Content-Encoding") == "gzip" {
		body, err = gzip.NewReader(body)
	}
	if err = cmp.Or(f.err, invalid(err)); err != nil {
		return result, err
	}
	table := newPlainTable(body)
	header, err := table.read()
	if errors.Is(err, io.EOF) {
		return result, rpc.Errorf(rpc.Invalid, "the body is empty; it should be CSV with a header such as %s", k.example)
	}
	var job *tableImport
	if err == nil {
		job, err = k.begin(agent, callerOf(r).Token, header, f.precision)
	}
	if err != nil {
		return result, rpc.Errorf(rpc.Invalid, "%v; this call takes plain CSV with commas, and `wattshed %s import` reads other forms", err, k.name)
	}
	defer job.Close()
	if job.DeclaresFacts() {
		err = needFacts(agent)
	}
	table.exact = job.meter
	read := func(cells []string) error { return cmp.Or(job.read(cells), checkOwn(r, cells[job.meter])) }
	for err == nil {
		switch fault := table.next(read); {
		case errors.Is(fault, io.EOF):
			return commitLabels(agent, senderOf(r), job.Import, replace)
		case rpc.CodeOf(fault) == rpc.Denied:
			err = rpc.Errorf(rpc.Denied, "the %s were not imported: %v", k.name, fault)
		case fault != nil:
			err = rpc.Errorf(rpc.Invalid, "the %s were not imported: %v", k.name, fault)
		default:
			err = job.add()
		}
	}
	return result, err
}

// plainTable reads CSV as RFC 4180 has it.
type plainTable struct {
	rows *csv.Reader
	room *io.LimitedReader // bounds each row
	// exact is the column whose quoted cells keep their spaces, or -1.
	exact int
	// unread has the text after the last row, as far as it has been fetched. It begins after so many bytes and lines.
	unread bytes.Buffer
	offset int64
	lines  int
}

func newPlainTable(body io.Reader) *plainTable {
	t := &plainTable{exact: -1, room: &io.LimitedReader{R: transform.NewReader(body, unicode.BOMOverride(transform.Nop))}}
	t.rows = csv.NewReader(io.TeeReader(t.room, &t.unread))
	t.rows.ReuseRecord, t.rows.TrimLeadingSpace = true, true
	return t
}

// read returns the trimmed cells of the next row that has any.
func (t *plainTable) read() (cells []string, err error) {
	for filled := false; !filled && err == nil; {
		t.room.N = maxLabelLine
		if cells, err = t.rows.Read(); t.room.N <= 0 {
			return nil, fmt.Errorf("a row has over %d KiB, or a quote is never closed", maxLabelLine>>10)
		}
		text := t.unread.Next(int(t.rows.InputOffset() - t.offset))
		for i, cell := range cells {
			trimmed := strings.TrimSpace(cell)
			if filled = filled || trimmed != ""; trimmed != cell && (i != t.exact || !t.isQuoted(text, i)) {
				cells[i] = trimmed
			}
		}
		t.offset, t.lines = t.rows.InputOffset(), t.lines+bytes.Count(text, []byte{'\n'})
	}
	return cells, err
}

// isQuoted takes the text of the row that has just been read.
func (t *plainTable) isQuoted(text []byte, cell int) bool {
	line, column := t.rows.FieldPos(cell)
	for range line - 1 - t.lines {
		_, text, _ = bytes.Cut(text, []byte{'\n'})
	}
	return column <= len(text) && text[column-1] == '"'
}

// next gives the next row to use, and adds its line to any error of that.
func (t *plainTable) next(use func(cells []string) error) error {
	cells, err := t.read()
	if err != nil {
		return err
	}
	if err := use(cells); err != nil {
		line, _ := t.rows.FieldPos(0)
		return fmt.Errorf("line %d: %w", line, err)
	}
	return nil
}

// tablePage returns the meters that a page of a table begins with, and the most that it may have.
func (f *readForm) tablePage() (sel point.Selector, limit int) {
	f.precision, _ = parsePrecision(f.text("precision")) // The route has checked it.
	p := f.chosen(0, 0).Confined(query.AccessOf(f.ctx))
	if after := f.text("after"); after != "" {
		p = p.Within(point.KeyRange{Start: after + "\x00"})
	}
	return p.Scan, f.count("limit", maxMeterPage, maxMeterPage)
}
