package main

import (
	"bufio"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/bench"
)

const (
	batchEvery  = 50 * time.Millisecond
	batchPoints = 520
)

// tally is what the clients saw during one fault.
type tally struct {
	mu                      sync.Mutex
	waits                   []time.Duration
	refused, reads, misread int
}

// observe runs a fault under open-loop writes to one router, each followed by a read of what it wrote.
func (t *trial) observe(name, router string, fault func() error) error {
	api, err := client.New(client.Config{URLs: []string{t.Process(router).URL()}, RetryFor: t.outage + 2*callsAllow})
	if err != nil {
		return err
	}
	defer api.Close()
	var seen tally
	var batches sync.WaitGroup
	started, before, done := time.Now(), t.messages(), make(chan error)
	go func() { done <- fault() }()
	ticker := time.NewTicker(batchEvery)
	defer ticker.Stop()
	for {
		select {
		case due := <-ticker.C:
			batches.Go(func() { t.writeAndRead(api, due, &seen) })
		case err := <-done:
			rate := (t.messages() - before) / time.Since(started).Seconds()
			batches.Wait()
			fmt.Printf("%s: %v; %d batches met a refusal; %d of %d reads failed; %.0f messages/s\n",
				name, bench.PercentilesOf(seen.waits), seen.refused, seen.misread, seen.reads, rate)
			return err
		}
	}
}

func (t *trial) writeAndRead(api *client.Client, due time.Time, seen *tally) {
	var body []byte
	for i := range batchPoints {
		body = fmt.Appendf(body, "r,meter=%c/%d voltage=230 %d\n", 'a'+i%26, i, due.UnixNano())
	}
	result, err := api.WriteLines(t.ctx, body, client.Nanoseconds)
	wait, found := time.Since(due), false
	// The range reaches past every horizon, as a dashboard's often does.
	if rows, failure := api.Readings(t.ctx, client.Query{Meters: []string{"a/0"}, From: due, To: due.Add(time.Hour)}); failure == nil {
		for rows.Next() {
			found = found || rows.Row().Time.Equal(due)
		}
		found = found && rows.Err() == nil
	}
	seen.mu.Lock()
	defer seen.mu.Unlock()
	seen.waits = append(seen.waits, wait)
	seen.reads++
	if !found {
		seen.misread++
	}
	if err != nil || len(result.Refused)+len(result.Retried) > 0 {
		seen.refused++
	}
}

// messages returns how many messages the stores and r1, which no fault above restarts, have sent.
func (t *trial) messages() (total float64) {
	for _, p := range t.Processes() {
		if p.Name[0] != 's' && p.Name != "r1" {
			continue
		}
		page, err := t.api.Node(p.HTTP).Get(t.ctx, "/metrics")
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(page); lines.Scan(); {
			if value, ok := strings.CutPrefix(lines.Text(), "wattshed_peer_sent_messages_total "); ok {
				sent, _ := strconv.ParseFloat(value, 64)
				total += sent
			}
		}
		page.Close()
	}
	return total
}
