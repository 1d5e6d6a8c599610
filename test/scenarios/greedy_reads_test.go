package scenarios

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

var greed = flag.Int("greed", 1, "multiplies the clients and the points of the greedy reads")

// readersMemory is what each process may hold while it is read. It is less than half of what one core comes with.
const readersMemory = 1536 << 20

// killAbove ends any process that holds more than so many bytes, as the kernel would under a limit, and fails the test.
func killAbove(t *testing.T, c *local.Cluster, bytes int) {
	var watchers sync.WaitGroup
	for _, p := range c.Processes() {
		process, err := procfs.NewProc(p.PID())
		localtest.Must(t, err)
		watchers.Go(func() {
			peak := 0
			for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				stat, err := process.Stat()
				peak = max(peak, stat.ResidentMemory())
				if err != nil || peak > bytes {
					t.Errorf("%s reached %d MiB, or ended: %v", p.Name, peak>>20, err)
					p.Kill()
					return
				}
			}
			t.Logf("%s held at most %d MiB", p.Name, peak>>20)
		})
	}
	t.Cleanup(watchers.Wait)
}

// post gives the status 0 if there was no answer.
func post(ctx context.Context, target, form string) (status int, body string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(form))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// allAtOnce sends a form so many times. Each answer must hold want or ask for a retry, and some must hold it.
func allAtOnce(t *testing.T, clients int, target, form, want string) {
	var all sync.WaitGroup
	var refused, wrong atomic.Int64
	for range clients {
		all.Go(func() {
			status, body := post(t.Context(), target, form)
			switch {
			case strings.Contains(body, want):
			case status == http.StatusServiceUnavailable && strings.Contains(body, "ask again"):
				refused.Add(1)
			case wrong.Add(1) == 1:
				t.Errorf("%.80s gave %d %.300s", form, status, body)
			}
		})
	}
	all.Wait()
	t.Logf("%d of %d were asked to try again", refused.Load(), clients)
	if refused.Load() == int64(clients) {
		t.Error("none was answered")
	}
}

// stallForms sends half of a form many times. Each must be refused in the end.
func stallForms(t *testing.T, router, form string, meanwhile func(*testing.T)) {
	var stalled []net.Conn
	for range 300 * *greed {
		conn, err := net.Dial("tcp", strings.TrimPrefix(router, "http://"))
		localtest.Must(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\n"+
			"Content-Length: 100000\r\n\r\n%.50000s", form)
		localtest.Must(t, err)
		stalled = append(stalled, conn)
	}
	meanwhile(t)
	for _, conn := range stalled {
		localtest.Must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		localtest.Must(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusBadRequest && response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("a stalled form got %s", response.Status)
		}
	}
}

func TestGreedyReadsEndNoProcessAndSpareOtherReaders(t *testing.T) {
	breadth.FullOnly(t, "it fills two cores for a minute")
	c := localtest.Start(t, local.Config{})
	killAbove(t, c, readersMemory)
	api, router, now := localtest.Client(t, c), c.RouterURLs()[0], time.Now()
	write := func(t *testing.T, lines []byte) {
		if result, err := api.WriteLines(t.Context(), lines, client.Microseconds); err != nil || len(result.Refused) > 0 {
			t.Fatalf("%+v: %v", result, err)
		}
	}
	write(t, fmt.Appendf(nil, "r,meter=quiet load=7 %d", now.UnixMicro()))
	span := fmt.Sprintf("precision=s&from=%d&to=%d", now.Unix()-900, now.Unix()+1)
	othersAreServed := func(t *testing.T) {
		for path, form := range map[string]string{"/v1/readings": "meter=quiet&" + span, "/api/v1/query": `query=load{meter="quiet"}`} {
			if status, body := post(t.Context(), router+path, form); status != http.StatusOK || !strings.Contains(body, "quiet") {
				t.Errorf("%s gave %d %s", path, status, body)
			}
		}
	}

	t.Run("subqueries", func(t *testing.T) {
		for _, expr := range []string{
			`max_over_time(load[3y:1ms])`, `max_over_time(load[1d:1ms])`, `max_over_time(quantile_over_time(0.5, load[2d:1s])[2d:1s])`,
			`count_values("a", vector(time()))[900s:1ms]`,
		} {
			allAtOnce(t, 10**greed, router+"/api/v1/query", "query="+url.QueryEscape(expr), "longer step")
		}
		allAtOnce(t, 10**greed, router+"/api/v1/query", fmt.Sprintf("time=%d&query=max_over_time(load[11d:1s])", now.Unix()+2), `"7"`)
		othersAreServed(t)
	})

	var form strings.Builder
	for i := range 199_000 {
		fmt.Fprintf(&form, "meter=north/%013d&", i)
	}
	form.WriteString("meter=quiet&" + span)
	t.Run("large forms", func(t *testing.T) {
		allAtOnce(t, 300**greed, router+"/v1/readings", form.String(), `"load":7`)
	})

	t.Run("stalled forms", func(t *testing.T) {
		stallForms(t, router, form.String(), othersAreServed)
	})

	t.Run("a busy meter", func(t *testing.T) {
		points := int64(780_000 * *greed)
		var lines []byte
		for i := range points {
			lines = fmt.Appendf(lines, "r,meter=busy voltage=230,load=2,temperature=%d %d\n", i%40, now.UnixMicro()-(points-i)*1000/int64(*greed))
			if (i+1)%20_000 == 0 {
				write(t, lines)
				lines = lines[:0]
			}
		}
		allAtOnce(t, 100, router+"/v1/aggregate", "meter=busy&"+span, fmt.Sprintf(`"sum":%d`, 2*points))
		allAtOnce(t, 100**greed, router+"/v1/meters", "prefix=&limit=10", `{"meter":"busy"}`)
		othersAreServed(t)
	})
}
