package scenarios

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// writersMemory is what each process is told that it has, and may hold, at a -greed of 1.
const writersMemory = 384 << 20

func startCapped(t *testing.T, settings ...string) (*local.Cluster, *client.Client) {
	t.Parallel()
	memory := writersMemory * *greed
	c := localtest.Start(t, local.Config{Settings: settings, Environment: []string{fmt.Sprint("GOMEMLIMIT=", memory)}})
	killAbove(t, c, memory)
	return c, localtest.Client(t, c)
}

func TestInventedIdsEndNoStoreAndCostKnownMetersNothing(t *testing.T) {
	breadth.FullOnly(t, "it fills two cores for a minute")
	const batch = 20_000
	c, patient := startCapped(t)
	once := c.ClientConfig()
	once.RetryFor = -1
	api, err := client.New(once)
	localtest.Must(t, err)
	// flood sends new ids around a line of one known meter, which must be stored.
	invented := 0
	flood := func() client.Result {
		var body []byte
		now := time.Now().UnixMicro()
		for i := range batch {
			invented++
			if i == batch/2 {
				body = fmt.Appendf(body, "r,meter=known load=%d %d\n", invented, now)
			}
			body = fmt.Appendf(body, "r,meter=%016x%0104d load=1 %d\n", uint64(invented)*0x9e3779b97f4a7c15, 0, now)
		}
		// Any other trouble is retried, as a client would.
		var result client.Result
		localtest.Eventually(t, func() error {
			result, _ = api.WriteLines(t.Context(), body, client.Microseconds)
			for _, refusal := range result.Refused {
				forRoom := strings.Contains(refusal.Detail, "as many meters")
				if !refusal.Retryable || forRoom && slices.Contains(refusal.Lines, batch/2+1) {
					t.Fatalf("after %d ids: %s, %s", invented, refusal.Reason, refusal.Detail)
				} else if !forRoom {
					return errors.New(refusal.Detail)
				}
			}
			return nil
		})
		return result
	}
	for len(flood().Refused) == 0 {
		if invented > writersMemory**greed/100 {
			t.Fatalf("%d ids were all taken", invented)
		}
	}
	t.Logf("the first refusal came after %d ids", invented)
	for i := range 20 {
		flood()
		honest := fmt.Appendf(nil, "r,meter=%x-installed-today load=1 %d\n", i%16, time.Now().UnixMicro())
		if result, err := patient.WriteLines(t.Context(), honest, client.Microseconds); err != nil || result.Accepted != 1 {
			t.Fatalf("an honest new meter got %v, %v", result.Refused, err)
		}
	}
	router := c.RouterURLs()[0]
	form := fmt.Sprintf("meter=known&precision=s&from=%d&to=%d", time.Now().Unix()-900, time.Now().Unix()+1)
	if status, body := post(t.Context(), router+"/v1/readings", form); status != http.StatusOK || strings.Count(body, `"known"`) != invented/batch {
		t.Errorf("the known meter's %d readings give %d %.300s", invented/batch, status, body)
	}
	localtest.Eventually(t, func() error {
		response, err := http.Get(router + "/v1/status")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), "too_many_meters") {
			return fmt.Errorf("it is %.300s", body)
		}
		return nil
	})
}

// A seal that held all the meter's rows would pass the limit on memory.
func TestOneMetersMillionsOfPointsAreSealedInLittleMemory(t *testing.T) {
	const batch = 100_000
	c, api := startCapped(t, "--late-window", "9s")
	// All the points lie in one span of 3 s. A slow machine sends fewer before that closes.
	stored, start := 0, time.Now().Truncate(3*time.Second)
	for open := true; open && stored < 6_000_000**greed; {
		var body []byte
		for i := range int64(batch) {
			body = fmt.Appendf(body, "r,meter=busy load=2 %d\n", start.UnixNano()+int64(stored)+i)
		}
		result, err := api.WriteLines(t.Context(), body, client.Nanoseconds)
		localtest.Must(t, err)
		stored, open = stored+result.Accepted, len(result.Refused) == 0
	}
	t.Logf("%d points were stored", stored)
	localtest.Eventually(t, func() error {
		blocks, err := filepath.Glob(filepath.Join(c.Process("s1").Dir(), "*", "*", "block-*.????????????????"))
		if len(blocks) == 0 {
			return errors.New("nothing is sealed yet")
		}
		return err
	})
	_, body := post(t.Context(), c.RouterURLs()[0]+"/v1/aggregate",
		fmt.Sprintf("meter=busy&field=load&step=3s&precision=s&from=%d&to=%d", start.Unix(), start.Unix()+3))
	localtest.Must(t, localtest.Contains(body, fmt.Sprintf(`"count":%d`, stored)))
}
