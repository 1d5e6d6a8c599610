package scenarios

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// The invented ids would take twice the share of a store's memory that its meters may have.
func TestInventedIdsWithOldTimestampsEndNoStoreAndCostOtherSendersNothing(t *testing.T) {
	breadth.FullOnly(t, "it fills two cores for a minute")
	const batch, idBytes, senders = 10_000, 112, 8
	c, honest := startCapped(t)
	var invented atomic.Int64
	var flood sync.WaitGroup
	flooding, stop := context.WithCancel(t.Context())
	defer flood.Wait()
	defer stop()
	for range senders {
		api := localtest.Client(t, c)
		flood.Go(func() {
			for flooding.Err() == nil {
				var body []byte
				for range batch {
					body = fmt.Appendf(body, "r,meter=%016x%016x%080d load=1 %d\n", rand.Uint64(), rand.Uint64(), 0, time.Now().Unix()-3600-rand.Int64N(5*86400))
				}
				result, _ := api.WriteLines(flooding, body, client.Seconds) // It may be refused as much as it likes.
				invented.Add(int64(result.Accepted))
			}
		})
	}
	start, sent := time.Now(), 0
	for ; invented.Load()*idBytes < int64(writersMemory**greed/2); sent++ {
		now := time.Now().UnixMicro()
		body := fmt.Appendf(nil, "r,meter=known load=1 %d\nr,meter=known load=2 %d\nr,meter=%x-new load=1 %d\n", now, now-time.Hour.Microseconds(), sent, now)
		if result, err := honest.WriteLines(t.Context(), body, client.Microseconds); err != nil || result.Accepted != 3 {
			t.Fatalf("after %d invented ids, an honest sender got %v, %v", invented.Load(), result.Refused, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	t.Logf("%d ids and %d honest requests took %v", invented.Load(), sent, time.Since(start))
	form := fmt.Sprintf("meter=known&precision=s&from=%d&to=%d", start.Unix()-7200, time.Now().Unix()+1)
	if status, body := post(t.Context(), c.RouterURLs()[0]+"/v1/readings", form); status != http.StatusOK || strings.Count(body, `"known"`) != 2*sent {
		t.Errorf("the known meter's %d readings give %d %.300s", 2*sent, status, body)
	}
}
