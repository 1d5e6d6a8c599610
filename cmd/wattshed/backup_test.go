package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

func TestABackupGivesUpOnlyWhenFailuresGoOn(t *testing.T) {
	for every, status := range map[int64]int{3: 1, 100: 0} {
		var rounds atomic.Int64
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			var run cold.Run
			round := rounds.Add(1)
			if run.ID, run.Whole = "id", round == 12; round%every == 1 {
				run.Trouble = "the bucket refuses"
			}
			_ = json.NewEncoder(w).Encode(run)
		}))
		expect(t, "backup --patience 500ms --to http://bucket/backups --url "+router.URL, "", status)
		router.Close()
	}
}
