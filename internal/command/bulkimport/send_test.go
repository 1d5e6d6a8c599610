package bulkimport

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// crampedCluster stands in for one that stages only so many points of a piece, and loses every third piece.
type crampedCluster struct {
	t    *testing.T
	room int64

	mu      sync.Mutex
	staged  map[uint64][]strip.Strip
	commits int
	refused int
	// pieceOf has the piece that stored each meter's window.
	pieceOf map[string]uint64
	stored  int64
	done    bool
}

func pointsOf(strips []strip.Strip) (points int64) {
	for _, s := range strips {
		points += int64(s.Points())
	}
	return points
}

func (c *crampedCluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch path.Base(r.URL.Path) {
	case "points":
		piece, _ := strconv.ParseUint(r.URL.Query().Get("piece"), 10, 64)
		var sent []strip.Strip
		_ = strip.Each(body, func(s *strip.Strip) error {
			sent = append(sent, *s)
			return nil
		})
		if pointsOf(c.staged[piece]) > c.room {
			c.refused++
			w.WriteHeader(http.StatusInsufficientStorage)
		}
		c.staged[piece] = append(c.staged[piece], sent...)
		fmt.Fprintf(w, `{"staged":%d,"refused":[]}`, pointsOf(sent))
	case "commit":
		c.commit(w, body)
	default:
		fmt.Fprint(w, `{"edit":1}`)
	}
}

func (c *crampedCluster) commit(w http.ResponseWriter, body []byte) {
	var call struct {
		Piece  uint64
		Staged int64
		Last   bool
	}
	_ = json.Unmarshal(body, &call)
	strips, settings := c.staged[call.Piece], cluster.DefaultSettings()
	if delete(c.staged, call.Piece); call.Staged > 0 {
		c.commits++
	}
	if call.Staged != pointsOf(strips) || call.Staged > 0 && c.commits%3 == 1 {
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, `{"resend":true}`)
		return
	}
	for _, s := range strips {
		key := fmt.Sprintf("%s %d", s.Meter, s.Last/cold.WindowWidth(&settings))
		if earlier := c.pieceOf[key]; earlier != 0 && earlier != call.Piece {
			c.t.Errorf("two pieces have points of %s in one window", s.Meter)
		}
		c.pieceOf[key] = call.Piece
	}
	c.stored, c.done = c.stored+call.Staged, call.Last
	fmt.Fprintf(w, `{"done":true,"accepted":%d,"refused":[]}`, call.Staged)
}

func TestEveryPointIsCommittedOnceThoughPiecesAreLostOrTooLarge(t *testing.T) {
	const meters, times = 500, 3000
	fake := &crampedCluster{t: t, room: meters * times / 2, staged: map[uint64][]strip.Strip{}, pieceOf: map[string]uint64{}}
	server := httptest.NewServer(fake)
	defer server.Close()
	api, _ := client.New(client.Config{URLs: []string{server.URL}})
	settings := cluster.DefaultSettings()
	settings.ColdURL = "s3://bucket"
	spool, err := NewSpool(&settings, func(int) { t.Error("a row clashes") })
	if err != nil {
		t.Fatal(err)
	}
	defer spool.Close()
	for line, row := range rand.Perm(meters * times) {
		stamp := 600*cold.WindowWidth(&settings) + int64(row%times-10)*int64(time.Minute)
		spool.Add(strconv.AppendInt(nil, int64(row/times), 10), stamp, 1, []point.Value{point.FromFloat(rand.Float64())}, line)
	}
	sender := Sender{API: api, Settings: &settings, BatchPoints: DefaultBatchPoints, Parallel: DefaultParallel}
	err = spool.Finish(t.Context())
	result, sendErr := sender.Send(t.Context(), spool)
	sent, _ := sender.Progress()
	if err != nil || sendErr != nil || result.Accepted != meters*times || fake.stored != meters*times || sent != meters*times || !fake.done || fake.refused == 0 {
		t.Errorf("%d points were sent and %d stored, with %d refusals: %+v, %v, %v", sent, fake.stored, fake.refused, result, err, sendErr)
	}
}
