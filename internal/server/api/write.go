package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// WriteRoutes returns the endpoints that InfluxDB's clients write through.
func WriteRoutes(r *router.Router) []Route {
	h := newWriteHandler(r)
	return []Route{
		{"POST /api/v2/write", auth.Write, h.write},
		{"POST /write", auth.Write, h.write},
		{"POST /v1/admit", auth.Write, h.admit},
		{"GET /ping", auth.Public, influxPing},
		{"GET /health", auth.Public, influxHealth},
		{"GET /query", auth.Write, influxQuery},
		{"POST /query", auth.Write, influxQuery},
	}
}

const routerBehind = "requests arrive faster than this router can take them in"

type writeHandler struct {
	router *router.Router
	bodies bodyBudget
	intake *intake
	askers line
}

func newWriteHandler(r *router.Router) *writeHandler {
	h := &writeHandler{router: r, intake: newIntake()}
	h.askers.invite = func(bytes int64) bool {
		reason, _ := r.Prospect()
		return reason == point.Stored && h.intake.invite(bytes)
	}
	return h
}

func (h *writeHandler) write(w http.ResponseWriter, req *http.Request) {
	body := h.bodies.open(w, req)
	h.intake.begin(req.ContentLength)
	unit, err := parsePrecision(req.URL.Query().Get("precision"))
	if err != nil {
		body.discard()
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	result, arrived, fault := h.store(req, &body, cmp.Or(time.Duration(unit), time.Nanosecond))
	if fault != nil {
		writeError(w, fault.status, fault.message+"; nothing was stored")
		return
	}
	h.intake.holdRefusal(req.Context(), result, req.ContentLength, arrived)
	h.answer(w, result)
}

// store takes in a body, and returns its result and when its last byte arrived.
func (h *writeHandler) store(req *http.Request, body *writeBody, unit time.Duration) (result router.Result, arrived time.Time, fault *bodyError) {
	result, admitted := h.router.Admit()
	if !admitted {
		body.discard()
		return result, time.Now(), nil
	}
	if err := body.read(); err != nil {
		body.discard()
		result, fault = h.unread(err)
		return result, time.Now(), fault
	}
	arrived = time.Now()
	if refusal, claimed := h.router.Claim(body.text, unit); !claimed {
		body.release()
		return refusal, arrived, nil
	}
	var request *router.Request
	h.intake.inTurn(req.Context(), len(body.text), func() {
		request = h.router.Start(body.text, unit, router.AnswerWithin-time.Since(arrived))
	})
	if body.release(); request == nil {
		return h.router.Shed(point.Overloaded, routerBehind), arrived, nil
	}
	return h.router.Confirm(request.Wait()), arrived, nil
}

// unread explains a body that could not be read whole.
func (h *writeHandler) unread(err error) (router.Result, *bodyError) {
	if final, ok := errors.AsType[*bodyError](err); ok {
		return router.Result{}, final
	}
	if errors.Is(err, errNoRoom) {
		return h.router.Shed(point.Overloaded, err.Error()), nil
	}
	// Clients drop a batch on most 4xx answers, and a slow link is no reason to lose it.
	return h.router.Shed(point.Unavailable, "the body broke off or arrived too slowly; nothing was stored"), nil
}

// admit answers as a write would that is refused whole, but before its body is sent. Under overload it waits for room.
func (h *writeHandler) admit(w http.ResponseWriter, req *http.Request) {
	query, arrived := req.URL.Query(), time.Now()
	bytes, err := strconv.ParseUint(query.Get("bytes"), 10, 32)
	waited, waitedErr := strconv.ParseUint(cmp.Or(query.Get("waited_ms"), "0"), 10, 32)
	if err != nil || waitedErr != nil {
		writeError(w, http.StatusBadRequest, "bytes must be the size of the body that is to be sent, and waited_ms a whole number")
		return
	}
	var result router.Result
	if reason, detail := h.router.Prospect(); reason != point.Stored && reason != point.Overloaded {
		result = h.router.Shed(reason, detail)
	} else if !h.askers.await(req.Context(), int64(bytes), time.Duration(waited)*time.Millisecond) {
		result = h.router.Shed(point.Overloaded, cmp.Or(detail, routerBehind))
	}
	h.intake.holdRefusal(req.Context(), result, int64(bytes), arrived)
	h.answer(w, result)
}

func (h *writeHandler) answer(w http.ResponseWriter, result router.Result) {
	if len(result.Refused) == 0 {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	status := http.StatusUnprocessableEntity
	if result.Retryable() {
		status = http.StatusServiceUnavailable
	}
	summaries, lines := make([]string, len(result.Refused)), 0
	for i, refusal := range result.Refused {
		summaries[i], lines = summarizeRefusal(refusal), lines+len(refusal.Lines)
	}
	// A list of millions of lines is memory that a slow reader pins, like a body.
	h.bodies.used.Add(int64(4 * lines))
	defer h.bodies.used.Add(-int64(4 * lines))
	controller := http.NewResponseController(w)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	writeRefusals(bufio.NewWriter(w), newErrorBody(status, strings.Join(summaries, "; ")), result)
}

func summarizeRefusal(refusal router.Refusal) string {
	switch len(refusal.Lines) {
	case 0:
		return fmt.Sprintf("all lines refused as %s (%s)", refusal.Reason, refusal.Detail)
	case 1:
		return fmt.Sprintf("1 line refused as %s (%s)", refusal.Reason, refusal.Detail)
	}
	return fmt.Sprintf("%d lines refused as %s (%s)", len(refusal.Lines), refusal.Reason, refusal.Detail)
}

// writeRefusals streams the answer, since its lists of lines can be far larger than the request was.
func writeRefusals(out *bufio.Writer, head errorBody, result router.Result) {
	fmt.Fprintf(out, `%s,"accepted":%d,"refused":[`, openObject(head), result.Accepted)
	for i, refusal := range result.Refused {
		if i > 0 {
			fmt.Fprint(out, ",")
		}
		_, _ = out.Write(openObject(struct {
			Reason    string `json:"reason"`
			Retryable bool   `json:"retryable"`
			Detail    string `json:"detail"`
		}{refusal.Reason.String(), refusal.Reason.Retryable(), refusal.Detail}))
		before := `,"lines":[`
		for _, line := range refusal.Lines {
			_, _ = out.Write(strconv.AppendUint(append(out.AvailableBuffer(), before...), uint64(line), 10))
			before = ","
		}
		if len(refusal.Lines) > 0 {
			fmt.Fprint(out, "]")
		}
		fmt.Fprint(out, "}")
	}
	fmt.Fprint(out, "]}\n")
	// Writing fails only when the client has gone, and then there is no one to tell.
	_ = out.Flush()
}

// openObject returns a struct of strings and booleans as a JSON object without its closing brace.
func openObject(fields any) []byte {
	text, _ := json.Marshal(fields)
	return text[:len(text)-1]
}
