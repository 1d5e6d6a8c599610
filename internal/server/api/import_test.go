package api

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

func TestARefusedSpanNamesItsPointsThoughItHasNone(t *testing.T) {
	var p precision
	text, err := json.Marshal(p.refusedSpans([]strip.Refusal{{Meter: "a"}}))
	if err != nil || !strings.Contains(string(text), `"points":0`) {
		t.Errorf("got %s, %v", text, err)
	}
}
