package bulkimport

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// coolingCluster stands in for one that takes runs of rows as hot, and loses three pieces. It then finds all time cold, and cannot see
// the rows that it has in its summaries.
type coolingCluster struct {
	mu     sync.Mutex
	rng    *rand.Rand
	losses int
	stored map[string]bool
	staged []string
}

func (c *coolingCluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	answer := client.Imported{Refused: []client.RefusedSpan{}}
	switch call := path.Base(r.URL.Path); {
	case call == "points":
		c.take(body, &answer)
	case call == "commit" && c.losses < 3:
		c.losses, c.staged = c.losses+1, nil
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, `{"resend":true}`)
		return
	case call == "commit":
		for _, row := range c.staged {
			if c.stored[row] {
				answer.Refused = append(answer.Refused, client.RefusedSpan{Points: 1})
			} else {
				c.stored[row], answer.Accepted = true, answer.Accepted+1
			}
		}
		c.staged = nil
	}
	_ = json.NewEncoder(w).Encode(struct {
		client.Imported
		Edit int
		Done bool
	}{answer, 1, true})
}

func (c *coolingCluster) take(strips []byte, answer *client.Imported) {
	var points block.Columns
	number, hot := 0, false
	_ = strip.Each(strips, func(s *strip.Strip) error {
		err := new(strip.Codec).Decode(s, &points)
		for _, at := range points.Times {
			number++
			if c.rng.IntN([]int{900, 3, 40, 1}[c.losses]) == 0 {
				if hot = !hot && c.losses < 3; hot {
					answer.AcceptedRows = append(answer.AcceptedRows, [2]int{number})
				}
			}
			if row := fmt.Sprintf("%s %d", s.Meter, at); hot {
				c.stored[row], answer.Accepted, answer.AcceptedRows[len(answer.AcceptedRows)-1][1] = true, answer.Accepted+1, number
			} else {
				c.staged, answer.Staged = append(c.staged, row), answer.Staged+1
			}
		}
		return err
	})
}

func TestAPieceThatIsSentAgainIsNotRefusedTheRowsThatItHasStored(t *testing.T) {
	fake := &coolingCluster{rng: rand.New(rand.NewPCG(1, 1)), stored: map[string]bool{}}
	server := httptest.NewServer(fake)
	defer server.Close()
	sender := Sender{Settings: new(cluster.DefaultSettings()), BatchPoints: 50_000, Parallel: DefaultParallel}
	sender.API, _ = client.New(client.Config{URLs: []string{server.URL}})
	spool, err := NewSpool(sender.Settings, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer spool.Close()
	const rows = dayMeters * dayPoints
	for row := range rows {
		stamp := time.Date(2026, 1, 1, 0, 0, 15*(row%dayPoints), 0, time.UTC).UnixNano()
		spool.Add(fmt.Append(nil, row/dayPoints), stamp, 1, []point.Value{point.FromFloat(float64(row))}, row)
	}
	if err := spool.Finish(t.Context()); err != nil {
		t.Fatal(err)
	}
	result, err := sender.Send(t.Context(), spool)
	if sent, _ := sender.Progress(); err != nil || result.Accepted != rows || result.Refused != 0 || sent != rows || len(fake.stored) != rows {
		t.Errorf("%d rows were sent and %d stored: %+v, %v", sent, len(fake.stored), result, err)
	}
}
