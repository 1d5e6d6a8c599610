package daemon

import (
	"bufio"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

func TestAStalledLogLacksNoActionThatWasTaken(t *testing.T) {
	reader, writer := io.Pipe()
	log, end := NewLog(writer, func(out io.Writer) slog.Handler { return slog.NewTextHandler(out, nil) })
	for range 2 * logBacklog {
		log.Info("something else")
	}
	taken := 0
	route := api.Route{Pattern: "POST /v1/retire", Scope: auth.Admin, Handler: func(http.ResponseWriter, *http.Request) { taken++ }}
	act := api.Audited([]api.Route{route}, end.actions, end.hasRoom)[0].Handler
	for range actionBacklog {
		act(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/retire", nil))
	}
	logged := 0
	for lines := bufio.NewScanner(reader); lines.Scan() && !strings.Contains(lines.Text(), "fell behind"); {
		logged += strings.Count(lines.Text(), "an admin's action")
	}
	if logged != taken || taken < logBacklog {
		t.Errorf("the log has %d of %d actions", logged, taken)
	}
}
