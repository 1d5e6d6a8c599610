package scenarios_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// ask returns the answer to one attempt to read a point, or the reason why there is none.
func (r *rig) ask(k key) string {
	response, err := http.Get(fmt.Sprintf("%s/v1/readings?precision=ns&meter=%s&from=%d&to=%d", r.RouterURLs()[0], k.meter, k.time, k.time+1))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func TestHotReadsGoOnWhileTheColdStoreHangs(t *testing.T) {
	r := start(t, local.Config{Stores: 1}, "--late-window=4s", "--hot-retention=4s", "--cold-bucket=1s")
	old := spread(time.Now())[0]
	r.write([]key{old})
	localtest.Eventually(t, func() error { return localtest.Contains(r.ask(old), `"end"`) })

	var readers sync.WaitGroup
	defer readers.Wait()
	r.Process(local.ColdStore).Pause()
	defer r.Process(local.ColdStore).Resume()
	// These are more than a store serves at once. A few may get through before the pause takes hold.
	answers := make(chan string, 300)
	for range cap(answers) {
		readers.Go(func() { answers <- r.ask(old) })
	}
	for left := cap(answers); !strings.Contains(<-answers, "too many reads of cold data"); {
		left--
		if left == 0 {
			t.Fatal("no read of cold data was refused")
		}
	}
	fresh := spread(time.Now())[0]
	r.write([]key{fresh})
	r.must(localtest.Contains(r.ask(fresh), `"voltage"`, `"complete":true`))
}
