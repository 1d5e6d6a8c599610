package daemon

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestAnEditDoesOnlyWhatItsTokenMay(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Secure: true})
	for name, check := range map[string]func(secured){
		"a replace undoes only the deletes that it names": checkRestoring,
		"another token begins its own edit":               checkOwnership,
		"an upload of labels ends with its token":         checkRevokedUpload,
	} {
		t.Run(name, func(t *testing.T) { check(secured{t, c}) })
	}
}

func checkRestoring(s secured) {
	admin, ctx, at := localtest.Client(s.T, s.Cluster), s.Context(), time.Now().Add(-time.Hour)
	consents, lines := []uint64{0}, ""
	for _, meter := range []string{"a", "b"} {
		number, err := admin.Delete(ctx, client.Deletion{Meters: []string{meter}, To: at.Add(time.Minute)})
		must(s.T, err)
		consents, lines = append(consents, number), lines+fmt.Sprintf("r,meter=%s load=1 %d\n", meter, at.UnixNano())
	}
	for restored, upTo := range consents {
		edit, err := admin.BeginRestoring(ctx, "", upTo)
		must(s.T, err)
		got, err := admin.ImportLines(ctx, client.Piece{Edit: edit}, []byte(lines), "", true)
		if got.Accepted != int64(restored) {
			s.Errorf("with consent up to %d it gave %+v and %v", upTo, got, err)
		}
	}
}

func checkOwnership(s secured) {
	admin, other, file := localtest.Client(s.T, s.Cluster), s.run("token", "create", "other", "--scope", "admin"), filepath.Join(s.TempDir(), "rows.lp")
	must(s.T, os.WriteFile(file, fmt.Append(nil, "r,meter=c load=1 ", time.Now().Add(-time.Hour).UnixNano(), "\n"), 0o600))
	last := func() client.Edit {
		edits, err := admin.Edits(s.Context())
		must(s.T, err)
		return edits[len(edits)-1]
	}
	s.run("import", file)
	unfinished, err := admin.BeginImport(s.Context(), last().RequestID+"+", false)
	must(s.T, err)
	if s.run("import", file, "--token", other); last().Number == unfinished || last().Token != "other" {
		s.Errorf("the import is on record as %+v", last())
	}
}

func checkRevokedUpload(s secured) {
	token, status := s.run("token", "create", "job", "--scope", "admin"), make(chan string, 1)
	rest, sender := io.Pipe()
	defer sender.Close()
	go func() {
		web := http.Client{Transport: &http.Transport{TLSClientConfig: s.ClientConfig().TLS}}
		answer, err := web.Post(s.RouterURLs()[0]+"/v1/labels?p="+token, "text/csv", io.MultiReader(strings.NewReader("meter,feeder\n"), rest))
		if err != nil {
			status <- err.Error()
			return
		}
		defer answer.Body.Close()
		status <- answer.Status
	}()
	s.awaitQueries("job")
	s.run("token", "revoke", "job")
	s.awaitQueries()
	must(s.T, sender.Close())
	must(s.T, localtest.Contains(<-status, "403"))
}
