package api

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	// importsAtOnce bounds the tables that a node sorts at a time, and so their memory.
	importsAtOnce = 4
	// listingsAtOnce bounds the pages of labels that a node holds for its clients. The largest takes about 40 MB.
	listingsAtOnce = 8
	// A table's lines have at most maxLabelLine bytes, and its sender may pause for labelPause.
	maxLabelLine, labelPause = 64 << 10, time.Minute
)

// LabelRoutes import labels, and read them back.
func LabelRoutes(agent *member.Agent) []Route {
	turns := sched.NewSemaphore(sched.Real{}, importsAtOnce)
	post := func(w http.ResponseWriter, r *http.Request) {
		connection, result := http.NewResponseController(w), labelling.Result{}
		current, err := formed(agent.View())
		switch {
		case err != nil:
		case current.Settings.ColdURL == "":
			err = rpc.Errorf(rpc.Invalid, "labels are kept in the cold store, and this cluster has none; add one with `wattshed settings --cold-url`")
		case !turns.Acquire(1, labelPause):
			err = fmt.Errorf("this node is importing %d other tables; send this one again", importsAtOnce)
		default:
			result, err = importLabels(agent, r, patientBody{r, connection})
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
	get := answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
		if _, err := formed(agent.View()); err != nil {
			return nil, err
		}
		return listLabels(agent, &readForm{values: r.URL.Query()})
	})
	return []Route{{"POST /v1/labels", auth.Admin, post}, {"GET /v1/labels", auth.Read, inTurns(listingsAtOnce, get)}}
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

// importLabels makes a version of a table in CSV. One bad row refuses the whole table.
func importLabels(agent *member.Agent, r *http.Request, body io.Reader) (result labelling.Result, err error) {
	f := &readForm{values: r.URL.Query()}
	replace := f.choice("replace", "false", "true") == "true"
	f.precision, _ = parsePrecision(f.text("precision")) // The route has checked it.
	if r.Header.Get("Content-Encoding") == "gzip" {
		body, err = gzip.NewReader(body)
	}
	if err = cmp.Or(f.err, invalid(err)); err != nil {
		return result, err
	}
	table, err := openLabelTable(body, f.precision)
	if err != nil {
		return result, invalid(err)
	}
	job := labelling.NewImport(agent, rand.Uint64(), callerOf(r).Token, &table.header)
	defer job.Close()
	if err := admitFacts(agent, job); err != nil {
		return result, err
	}
	for {
		switch cells, from, err := table.next(); {
		case errors.Is(err, io.EOF):
			return commitLabels(agent, senderOf(r), job, replace)
		case err != nil:
			return result, invalid(fmt.Errorf("%w: %w", labels.ErrInvalid, err))
		default:
			if err := job.Add(cells, from); err != nil {
				return result, err
			}
		}
	}
}

// admitFacts refuses a table that some of the cluster's programs could not read.
func admitFacts(agent *member.Agent, job *labelling.Import) error {
	if job.DeclaresFacts() && agent.View().Format < cluster.FormatFacts {
		return rpc.Errorf(rpc.Unavailable, "exchanges, _rate and _interval need cluster format %d; send the file again once every node is upgraded", cluster.FormatFacts)
	}
	return nil
}

func commitLabels(agent *member.Agent, sender member.Sender, job *labelling.Import, replace bool) (result labelling.Result, _ error) {
	renew := func(stale cluster.Ticket) (cluster.Ticket, error) { return labelTicket(agent, stale) }
	err := sender.Give(agent.Runtime, renew, func(ticket cluster.Ticket) (err error) {
		if ticket.ID != 0 && (ticket.Labels == 0 || ticket.Cluster != agent.View().Cluster) {
			return rpc.Errorf(rpc.Conflict, "the ticket is not for this cluster's labels; take one with for=labels")
		}
		job.Version = ticket.Labels
		result, err = job.Commit(replace)
		return err
	})
	return result, err
}

// labelTable reads a table of labels.
type labelTable struct {
	header    labels.Header
	rows      *csv.Reader
	room      *io.LimitedReader // bounds each row
	precision precision
}

func openLabelTable(body io.Reader, p precision) (t *labelTable, err error) {
	t = &labelTable{room: &io.LimitedReader{R: transform.NewReader(body, unicode.BOMOverride(transform.Nop))}, precision: p}
	t.rows = csv.NewReader(t.room)
	t.rows.ReuseRecord, t.rows.TrimLeadingSpace = true, true
	cells, err := t.read()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the body is empty; it should be CSV with a header such as meter,from,feeder,region")
	}
	if err == nil {
		t.header, err = labels.ParseHeader(cells)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; this call takes plain CSV with commas, and `wattshed labels import` reads other forms", err)
	}
	return t, nil
}

// read returns the trimmed cells of the next row that has any.
func (t *labelTable) read() (cells []string, err error) {
	for filled := false; !filled && err == nil; {
		t.room.N = maxLabelLine
		if cells, err = t.rows.Read(); t.room.N <= 0 {
			return nil, fmt.Errorf("a row has over %d KiB, or a quote is never closed", maxLabelLine>>10)
		}
		for i, cell := range cells {
			cells[i] = strings.TrimSpace(cell)
			filled = filled || cells[i] != ""
		}
	}
	return cells, err
}

// next returns a row, and the time from which it holds.
func (t *labelTable) next() (cells []string, from int64, err error) {
	if cells, err = t.read(); err != nil {
		return nil, 0, err
	}
	if err = t.header.Check(cells); err == nil && t.header.From >= 0 && cells[t.header.From] != "" {
		from, err = t.precision.parseTime("from", cells[t.header.From])
	}
	if err != nil {
		line, _ := t.rows.FieldPos(0)
		err = fmt.Errorf("line %d: %w", line, err)
	}
	return cells, from, err
}

// labelRow is a meter's labels from a time on. That is left out if they have always held.
type labelRow struct {
	Meter  string            `json:"meter"`
	From   json.RawMessage   `json:"from,omitempty"`
	Labels map[string]string `json:"labels"`
}

func listLabels(groups labelling.Caller, f *readForm) (any, error) {
	f.precision, _ = parsePrecision(f.text("precision")) // The route has checked it.
	q, limit := f.query(0, 0), f.count("limit", maxMeterPage, maxMeterPage)
	sel, some := q.Selector, true
	if after := f.text("after"); after != "" {
		sel, some = query.StartingAt(sel, after+"\x00")
	}
	if f.err != nil {
		return nil, f.err
	}
	if !some {
		sel = point.Selector{Keys: point.KeyRange{End: "\x00"}}
	}
	listing, err := labelling.List(groups, sel, limit)
	answer := struct {
		Rows     []labelRow `json:"rows"`
		Names    []string   `json:"names"`
		Version  uint64     `json:"version"`
		Next     string     `json:"next,omitempty"`
		Complete bool       `json:"complete"`
	}{Rows: []labelRow{}, Names: append([]string{}, listing.Columns()...), Version: listing.Number, Complete: true}
	for _, row := range listing.Rows {
		shown := labelRow{Meter: row.Meter, Labels: map[string]string{}}
		if row.From > 0 {
			shown.From = f.precision.appendTime(nil, row.From)
		}
		for i, value := range row.Values {
			shown.Labels[answer.Names[i]] = value
		}
		if answer.Rows = append(answer.Rows, shown); listing.More {
			answer.Next = row.Meter
		}
	}
	return answer, err
}
