package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/intake"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	pointsPattern = "POST /v1/edits/{edit}/points"
	// A router works on so many such requests at once. Another waits up to importQueueTime.
	stagesAtOnce, importQueueTime = 4, 10 * time.Second
	// maxStripBytes bounds a compact body, which holds far more points than text of its size.
	maxStripBytes = 4 << 20
)

type imports struct {
	service *importer.Service
	turns   chan struct{}
}

// ImportRoutes take the points of an import or a replace.
func ImportRoutes(service *importer.Service) []Route {
	i := imports{service, make(chan struct{}, stagesAtOnce)}
	return []Route{
		{pointsPattern, auth.Edit, answerLargeJSON(http.StatusOK, intake.MaxBody, i.points)},
		{"POST /v1/edits/{edit}/commit", auth.Edit, answerJSON(http.StatusOK, i.commit)},
		{"POST /v1/edits/{edit}/prepare", auth.Edit, answerJSON(http.StatusOK, i.prepare)},
	}
}

func editOf(r *http.Request) (uint64, error) {
	number, err := strconv.ParseUint(r.PathValue("edit"), 10, 64)
	if err != nil {
		return 0, rpc.Errorf(rpc.NotFound, "%.40q is not the number of an edit", r.PathValue("edit"))
	}
	return number, nil
}

// refusedJSON names either lines, or a span of one meter.
type refusedJSON struct {
	Reason    string          `json:"reason"`
	Retryable bool            `json:"retryable"`
	Detail    string          `json:"detail"`
	Lines     []int           `json:"lines,omitempty"`
	Meter     string          `json:"meter,omitempty"`
	Time      json.RawMessage `json:"time,omitempty"`
	End       json.RawMessage `json:"end,omitempty"`
	Points    *int64          `json:"points,omitempty"`
}

func (p precision) refusedSpans(refused []strip.Refusal) []refusedJSON {
	listed := make([]refusedJSON, len(refused))
	for i, r := range refused {
		listed[i] = refusedJSON{Reason: r.Reason.String(), Retryable: r.Reason.Retryable(), Detail: r.Cause, Meter: r.Meter, Points: &r.Points}
		if r.Meter != "" {
			listed[i].Time, listed[i].End = p.appendTime(nil, r.From), p.appendTime(nil, r.To)
		}
	}
	return listed
}

type stagedJSON struct {
	*errorBody
	Accepted     int64           `json:"accepted"`
	AcceptedRows []importer.Rows `json:"accepted_rows,omitempty"`
	Staged       int64           `json:"staged"`
	Refused      []refusedJSON   `json:"refused"`
}

func (i imports) points(r *http.Request) (any, error) {
	var id importer.PieceID
	var err error
	if id.Edit, err = editOf(r); err != nil {
		return nil, err
	}
	if id.Piece, err = strconv.ParseUint(r.URL.Query().Get("piece"), 10, 64); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "piece must be a whole number, as in ?piece=1")
	}
	if err := i.service.CheckOwner(id.Edit, callerOf(r).Name); err != nil {
		return nil, err
	}
	defer awaitBody(r)()
	select {
	case i.turns <- struct{}{}:
		defer func() { <-i.turns }()
	case <-time.After(importQueueTime):
		return nil, rpc.Errorf(rpc.Overloaded, "this router has too many requests of imports; nothing was stored")
	}
	format, fault := formatOf(r, "/write")
	var body []byte
	if fault == nil {
		body, fault = intake.ReadWhole(r.Body, format.Encoding)
	}
	var staged importer.Staged
	service, compact := i.service.As(callerOf(r).Token).Within(accessOf(r).Prefix), r.Header.Get("Content-Type") == strip.MediaType
	switch {
	case fault != nil:
		return withStatus{fault.Status, newErrorBody(fault.Status, fault.Message+"; nothing was stored")}, nil
	case compact && len(body) > maxStripBytes:
		return nil, rpc.Errorf(rpc.Invalid, "a body of strips may have %d MB; nothing was stored", maxStripBytes>>20)
	case compact:
		staged, err = service.Stage(id, body)
	default:
		staged, err = service.StageLines(id, body, format.Unit)
	}
	return explainStaged(&staged, compact), err
}

func explainStaged(staged *importer.Staged, compact bool) withStatus {
	status, answer := http.StatusUnprocessableEntity, stagedJSON{Accepted: staged.Accepted, Staged: staged.Staged, Refused: []refusedJSON{}}
	answer.AcceptedRows = staged.AcceptedRows
	if compact {
		answer.Refused = rfc3339.refusedSpans(staged.Refused)
	}
	for _, r := range staged.Lines {
		answer.Refused = append(answer.Refused, refusedJSON{Reason: r.Reason.String(), Retryable: r.Reason.Retryable(), Detail: r.Detail, Lines: r.Lines})
	}
	if len(answer.Refused) == 0 {
		return withStatus{http.StatusOK, answer}
	}
	first := slices.IndexFunc(answer.Refused, func(r refusedJSON) bool { return r.Retryable })
	if staged.NoRoom {
		status = http.StatusInsufficientStorage
	} else if first >= 0 {
		status = http.StatusServiceUnavailable
	}
	example := answer.Refused[max(first, 0)]
	answer.errorBody = new(newErrorBody(status, fmt.Sprintf("some points were refused as %s (%s)", example.Reason, example.Detail)))
	return withStatus{status, answer}
}

func (i imports) commit(r *http.Request) (any, error) {
	var body struct {
		Piece         *uint64 `json:"piece"`
		Staged        int64   `json:"staged"`
		Last          bool    `json:"last"`
		AssumeRepeats bool    `json:"assume_repeats"`
	}
	edit, err := editOf(r)
	unit, unitErr := parsePrecision(r.URL.Query().Get("precision"))
	if err = cmp.Or(err, invalid(unitErr), readJSON(r, &body)); err != nil {
		return nil, err
	} else if body.Piece == nil || body.Staged < 0 {
		return nil, rpc.Errorf(rpc.Invalid, `the body must name a piece and count its staged points, as in {"piece":1,"staged":40}`)
	}
	if err := i.service.CheckOwner(edit, callerOf(r).Name); err != nil {
		return nil, err
	}
	assurances := importer.Assurances{AssumeRepeats: body.AssumeRepeats, WholeBuckets: r.Header.Get("Wattshed-Whole-Buckets") == "true"}
	service := i.service.As(callerOf(r).Token).With(assurances)
	done, err := service.Commit(importer.PieceID{Edit: edit, Piece: *body.Piece}, body.Staged, body.Last)
	if done.Lost {
		lost := newErrorBody(http.StatusConflict, err.Error())
		return withStatus{http.StatusConflict, struct {
			errorBody
			Resend bool `json:"resend"`
		}{lost, true}}, nil
	}
	return struct {
		Done     bool          `json:"done"`
		Accepted int64         `json:"accepted"`
		Refused  []refusedJSON `json:"refused"`
	}{done.Done, done.Accepted, unit.refusedSpans(done.Refused)}, err
}

func (i imports) prepare(r *http.Request) (any, error) {
	var body struct {
		Meters      []string `json:"meters"`
		Measurement string   `json:"measurement"`
	}
	edit, err := editOf(r)
	if err = cmp.Or(err, readJSON(r, &body)); err != nil {
		return nil, err
	} else if slices.ContainsFunc(body.Meters, func(id string) bool { return id == "" || len(id) > point.MaxMeterLen }) {
		return nil, rpc.Errorf(rpc.Invalid, "a meter id must have from 1 to %d bytes", point.MaxMeterLen)
	}
	if err := i.service.CheckOwner(edit, callerOf(r).Name); err != nil {
		return nil, err
	}
	service := i.service.As(callerOf(r).Token)
	if body.Measurement != "" {
		if err := service.Claim(edit, body.Measurement); err != nil || body.Meters == nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, service.Prepare(edit, body.Meters)
}
