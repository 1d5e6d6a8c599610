// Package carry takes writes to a cluster as its users do: through nginx, Kafka, the Go client and the command line.
package carry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// retryFor is short, so that the programs also give up, and say so.
const retryFor = 3 * time.Second

// Carriers are the ways to one cluster.
type Carriers struct {
	All []load.Carrier

	binary, dir string
	routers     []string
	api         *client.Client
	balancer    *balancer
	pipeline    *pipeline
}

// Start prepares the carriers, which keep their files in dir. Without nginx on the path there is no balancer.
func Start(binary, dir string, routers []string) (*Carriers, error) {
	api, err := client.New(client.Config{URLs: routers, RetryFor: retryFor})
	if err != nil {
		return nil, err
	}
	c := &Carriers{binary: binary, dir: dir, routers: routers, api: api}
	if c.pipeline, err = startPipeline(binary, dir, routers); err != nil {
		return nil, err
	}
	c.All = []load.Carrier{c.byCommand, c.byCall, c.byWriter, c.pipeline.carry}
	c.balancer, err = startBalancer(dir, routers)
	if errors.Is(err, exec.ErrNotFound) {
		return c, nil
	}
	c.All = append(c.All, c.balancer.carry, c.balancer.carry, c.balancer.carry)
	return c, err
}

// Close ends the carriers, and fails if one had ended by itself.
func (c *Carriers) Close() error {
	if c.api.Close(); c.balancer != nil {
		c.balancer.close()
	}
	return c.pipeline.close()
}

// tally adds a result to what is known of a write.
func tally(write *record.Write, result client.Result) {
	write.Accepted += result.Accepted
	for _, r := range result.Refused {
		write.Refused = append(write.Refused, record.Refusal{Reason: string(r.Reason), Retryable: r.Retryable, Lines: r.Lines})
	}
}

// conclude gives a write its status. A program that gives up vouches for no line that it lists as retryable, whatever the reason.
func conclude(write record.Write, err error) record.Write {
	for i, r := range write.Refused {
		if !record.Final(r.Reason) {
			write.Refused[i].Reason = string(client.Unavailable)
		}
	}
	if err != nil {
		write.Error = err.Error()
	} else if len(write.Refused) == 0 {
		write.Status = http.StatusNoContent
	}
	return write
}

func (c *Carriers) byCall(_ *rand.Rand, body string) record.Write {
	write := record.Write{Via: "the Go client"}
	result, err := c.api.WriteLines(context.Background(), []byte(body), client.Nanoseconds)
	tally(&write, result)
	return conclude(write, err)
}

// byWriter cuts the body into several batches. A line that the Writer did not take has no outcome.
func (c *Carriers) byWriter(random *rand.Rand, body string) record.Write {
	write := record.Write{Via: "the Go Writer"}
	writer := c.api.NewWriter(context.Background(), client.WriterConfig{
		BatchLines: 1 + random.IntN(8), Parallel: 1 + random.IntN(3), OnResult: func(result client.Result) { tally(&write, result) },
	})
	var untaken []int
	for i, line := range strings.Split(strings.TrimSpace(body), "\n") {
		if writer.AddLine([]byte(line), i+1) != nil {
			untaken = append(untaken, i+1)
		}
	}
	err := writer.Close()
	if len(untaken) > 0 {
		write.Refused = append(write.Refused, record.Refusal{Reason: record.Unanswered, Lines: untaken})
	}
	return conclude(write, err)
}

// byCommand runs `wattshed write`, at times through the balancer, and believes its exit status and its list of refusals.
func (c *Carriers) byCommand(random *rand.Rand, body string) record.Write {
	write, urls := record.Write{Via: "the command line"}, strings.Join(c.routers, ",")
	if c.balancer != nil && random.IntN(2) == 0 {
		urls = c.balancer.url
	}
	list := filepath.Join(c.dir, fmt.Sprintf("refused-%x", random.Uint64()))
	defer os.Remove(list)
	command := exec.Command(c.binary, "write", "--url", urls, "--retry-for", retryFor.String(), "--refused", list, "--json")
	command.Stdin = strings.NewReader(body)
	output, err := command.Output()
	var summary struct{ Stored int }
	// A command that stored nothing may print nothing.
	_ = json.Unmarshal(output, &summary)
	refused, _ := os.ReadFile(list)
	for entry := range strings.Lines(string(refused)) {
		r := record.Refusal{Lines: make([]int, 1)}
		_, numbered, _ := strings.Cut(entry, ":")
		_, _ = fmt.Sscanf(numbered, "%d: %s", &r.Lines[0], &r.Reason)
		write.Refused = append(write.Refused, r)
	}
	if write.Accepted = summary.Stored; err == nil {
		write.Status = http.StatusNoContent
	}
	return conclude(write, err)
}
