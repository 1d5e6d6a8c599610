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
	h := &writeHandler{router: r}
	return []Route{
		{"POST /api/v2/write", auth.Write, h.write},
		{"POST /write", auth.Write, h.write},
		{"GET /ping", auth.Public, influxPing},
		{"GET /health", auth.Public, influxHealth},
		{"GET /query", auth.Write, influxQuery},
		{"POST /query", auth.Write, influxQuery},
	}
}

type writeHandler struct {
	router *router.Router
	bodies bodyBudget
}

func (h *writeHandler) write(w http.ResponseWriter, req *http.Request) {
	body := h.bodies.open(w, req)
	unit, err := parsePrecision(req.URL.Query().Get("precision"))
	if err != nil {
		body.discard()
		writeError(w, http.StatusBadRequest, err.Error())
		return
	}
	result, admitted := h.router.Admit()
	if !admitted {
		body.discard()
		h.answer(w, result)
		return
	}
	if err := body.read(); err != nil {
		body.discard()
		h.answerUnread(w, err)
		return
	}
	request := h.router.Start(body.text, cmp.Or(time.Duration(unit), time.Nanosecond))
	body.release()
	h.answer(w, request.Wait())
}

// answerUnread answers a request whose body could not be read whole.
func (h *writeHandler) answerUnread(w http.ResponseWriter, err error) {
	if final, ok := errors.AsType[*bodyError](err); ok {
		writeError(w, final.status, final.message+"; nothing was stored")
	} else if errors.Is(err, errNoRoom) {
		h.answer(w, h.router.Shed(point.Overloaded, err.Error()))
	} else {
		// Clients drop a batch on most 4xx answers, and a slow link is no reason to lose it.
		h.answer(w, h.router.Shed(point.Unavailable, "the body broke off or arrived too slowly; nothing was stored"))
	}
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
