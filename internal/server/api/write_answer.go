package api

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

// finalForInflux ends the error of a 422. InfluxDB's Java client goes by such words and not by the status, and without them would send
// the batch again and again, while later ones wait.
const finalForInflux = "; unable to parse or store those lines, so do not send them again"

// ExplainWrite returns the status and the JSON for a write that was not stored whole.
func ExplainWrite(outcome intake.Outcome) (status int, body func(*bufio.Writer)) {
	if fault := outcome.Fault; fault != nil {
		return fault.Status, func(out *bufio.Writer) {
			_ = json.NewEncoder(out).Encode(newErrorBody(fault.Status, fault.Message+"; nothing was stored"))
		}
	}
	status = http.StatusUnprocessableEntity
	if outcome.Retryable() {
		status = http.StatusServiceUnavailable
	}
	summaries := make([]string, len(outcome.Refused))
	for i, refusal := range outcome.Refused {
		summaries[i] = summarizeRefusal(refusal)
	}
	head := newErrorBody(status, strings.Join(summaries, "; "))
	if !outcome.Retryable() {
		head.Error += finalForInflux
	}
	return status, func(out *bufio.Writer) { writeRefusals(out, head, outcome.Result) }
}

func summarizeRefusal(refusal router.Refusal) string {
	count := refusal.Lines.Len()
	switch count {
	case 0:
		return fmt.Sprintf("all lines refused as %s (%s)", refusal.Reason, refusal.Detail)
	case 1:
		return fmt.Sprintf("1 line refused as %s (%s)", refusal.Reason, refusal.Detail)
	}
	return fmt.Sprintf("%d lines refused as %s (%s)", count, refusal.Reason, refusal.Detail)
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
		for line := range refusal.Lines.All() {
			_, _ = out.Write(strconv.AppendUint(append(out.AvailableBuffer(), before...), uint64(line), 10))
			before = ","
		}
		if refusal.Lines != nil {
			fmt.Fprint(out, "]")
		}
		fmt.Fprint(out, "}")
	}
	fmt.Fprint(out, "]}\n")
}

// openObject returns a struct of strings and booleans as a JSON object without its closing brace.
func openObject(fields any) []byte {
	text, _ := json.Marshal(fields)
	return text[:len(text)-1]
}
