package load

import (
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// scrapeTimeout keeps a paused node from holding up the look at the others.
const scrapeTimeout = 2 * time.Second

// paging matches what makes the alert WattshedFailing fire.
var paging = regexp.MustCompile(`(?m)^wattshed_problem\{.*\} 2$`)

// monitor plays Prometheus.
type monitor struct {
	*Clients
	targets []string
}

func (m *monitor) scrape(*rand.Rand) {
	if len(m.targets) == 0 {
		m.discover()
		return
	}
	start, web := time.Now().UnixNano(), http.Client{Timeout: scrapeTimeout, Transport: m.web.Transport}
	var asking sync.WaitGroup
	var pages atomic.Bool
	for _, target := range m.targets {
		asking.Go(func() {
			response, err := web.Get(target + "/metrics")
			if err != nil {
				return
			}
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); paging.Match(text) {
				pages.Store(true)
			}
		})
	}
	asking.Wait()
	m.Note(func(r *record.Record) {
		r.Scrapes = append(r.Scrapes, record.Scrape{Start: start, End: time.Now().UnixNano(), Paging: pages.Load()})
	})
}

// discover finds the nodes that judge health, which are the routers and the control members.
func (m *monitor) discover() {
	status, _ := m.Status(m.Routers[0])
	for _, node := range status.Nodes {
		if slices.Contains(node.Roles, "router") || slices.Contains(node.Roles, "control") {
			m.targets = append(m.targets, "http://"+node.HTTP)
		}
	}
}
