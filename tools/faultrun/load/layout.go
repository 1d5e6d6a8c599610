package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

// wantedPartitions is the number of open partitions at which merges become as likely as splits.
const wantedPartitions = 8

// Status is the answer of /v1/status.
type Status struct {
	Settled bool
	Nodes   []struct {
		Name, HTTP, State string
		Roles             []string
		ControlLeader     bool `json:"control_leader"`
	}
}

// Status asks a router about the nodes.
func (c *Clients) Status(router string) (status Status, err error) {
	_, err = c.call(router, "/v1/status", "", &status)
	return status, err
}

// healthy records a router's judgement of the cluster, and returns nil if it is ok.
func (c *Clients) healthy(router string) (err error) {
	var answer record.Health
	if answer.Call, err = c.call(router, "/v1/status", "", &answer); err != nil {
		return err
	}
	c.Note(func(r *record.Record) { r.Healths = append(r.Healths, answer) })
	if answer.Health != "ok" {
		return fmt.Errorf("it is %s: %v", answer.Health, answer.Problems)
	}
	return nil
}

// Settled returns nil if the cluster says that it is settled, and every node is up and ready.
func (c *Clients) Settled() error {
	status, err := c.Status(c.Routers[0])
	if err == nil && !status.Settled {
		return fmt.Errorf("it is not settled: %+v", status.Nodes)
	}
	for _, node := range status.Nodes {
		if node.State != "up" {
			return fmt.Errorf("%s is %s", node.Name, node.State)
		}
		if code, text, err := exchange(context.Background(), c.web, "http://"+node.HTTP+"/ready", ""); err != nil || code != 200 {
			return errors.Join(fmt.Errorf("%s is not ready: %s", node.Name, text), err)
		}
	}
	return err
}

// Partitions lists, and records, the partitions that are open or ended within the given time.
func (c *Clients) Partitions(router string, within time.Duration) ([]record.Partition, error) {
	var answer struct{ Partitions []record.Partition }
	if _, err := c.call(router, fmt.Sprintf("/v1/partitions?precision=ns&from=%d", time.Now().Add(-within).UnixNano()), "", &answer); err != nil {
		return nil, err
	}
	c.Note(func(r *record.Record) { r.Listings = append(r.Listings, slices.Clone(answer.Partitions)) })
	if len(answer.Partitions) == 0 {
		return nil, errors.New("no partition is listed")
	}
	return answer.Partitions, nil
}

func (c *Clients) copySchemes(router string) error {
	var answer record.SchemeCopy
	call, err := c.call(router, "/v1/schemes?precision=ns", "", &answer)
	if answer.Call = call; err == nil {
		c.Note(func(r *record.Record) { r.Schemes = append(r.Schemes, answer) })
	}
	return err
}

func (c *Clients) changeScheme(random *rand.Rand) { c.ChangeScheme(random, func() {}) }

// ChangeScheme splits, merges or moves a partition, and repeats the request through another router.
// It calls sending just before the first request.
func (c *Clients) ChangeScheme(random *rand.Rand, sending func()) {
	partitions, _ := c.Partitions(c.anyRouter(random), c.Settings.LateWindow)
	open := slices.DeleteFunc(partitions, func(p record.Partition) bool { return p.Until != 0 })
	if len(open) == 0 {
		return
	}
	change, ends := c.drawChange(random, open)
	id := fmt.Sprintf("%s%x", c.record.Prefix, random.Uint64())
	sending()
	for range 2 {
		var answer record.Change
		call, _ := c.call(c.anyRouter(random), "/v1/schemes?precision=ns", fmt.Sprintf(`{"request_id":%q,"changes":[%s]}`, id, change), &answer)
		answer.Call, answer.RequestID, answer.Ends = call, id, ends
		c.Note(func(r *record.Record) { r.Changes = append(r.Changes, answer) })
	}
}

func (c *Clients) drawChange(random *rand.Rand, open []record.Partition) (change string, ends []int) {
	slices.SortFunc(open, func(a, b record.Partition) int { return strings.Compare(a.Start, b.Start) })
	i := random.IntN(len(open))
	switch {
	case random.IntN(4) == 0:
		return fmt.Sprintf(`{"move":%d}`, open[i].ID), []int{open[i].ID}
	case i > 0 && random.IntN(2*max(wantedPartitions, c.Spread)) < len(open):
		return fmt.Sprintf(`{"merge":[%d,%d]}`, open[i-1].ID, open[i].ID), []int{open[i-1].ID, open[i].ID}
	}
	at := c.meterID(random.IntN(c.Feeders), random.IntN(metersPerFeeder))
	if c.Edits && random.IntN(4) == 0 {
		at = c.editedMeter(random.IntN(editedMeters))
	}
	holder := open[max(0, slices.IndexFunc(open, func(p record.Partition) bool { return p.End == "" || at < p.End }))]
	return fmt.Sprintf(`{"split":%d,"at":[%q]}`, holder.ID, at), []int{holder.ID}
}

// Resting returns how many replicas rest on a store, or 0 if it does not answer.
func (c *Clients) Resting(store string) (replicas int) {
	_, text, _ := exchange(context.Background(), c.web, store+"/metrics", "")
	_, value, _ := strings.Cut(string(text), "\nwattshed_replicas_resting ")
	_, _ = fmt.Sscan(value, &replicas)
	return replicas
}
