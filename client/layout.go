package client

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"time"
)

// PartitionID names a partition for good.
type PartitionID uint64

// Scheme is one version of the layout: at Effective, some partitions end and others begin.
type Scheme struct {
	Version   uint64        `json:"version"`
	Effective time.Time     `json:"effective"`
	Begins    []PartitionID `json:"begins,omitempty"`
	Ends      []PartitionID `json:"ends,omitempty"`
	// Backdated are the partitions to which the scheme gave the time before the cluster's oldest point, for an import.
	Backdated []PartitionID `json:"backdated,omitempty"`
	// Reason says who asked for the scheme, or what the autopilot saw.
	Reason string `json:"reason,omitempty"`
}

// Timeline is one router's copy of the schemes. It is final below Horizon.
type Timeline struct {
	Horizon time.Time `json:"horizon"`
	Schemes []Scheme  `json:"schemes"`
}

// Partition holds the meters in [Start, End) over the time [From, Until).
type Partition struct {
	ID    PartitionID `json:"id"`
	Start string      `json:"start"`
	// End is empty at the top of the key space.
	End  string    `json:"end"`
	From time.Time `json:"from"`
	// Until is nil while the partition is open.
	Until    *time.Time `json:"until"`
	Replicas []string   `json:"replicas"`
	Leader   string     `json:"leader"`
	// Rate is the points a second that the partition was offered lately.
	Rate float64 `json:"rate"`
}

// Holds reports whether a point of this meter and time belongs to the partition.
func (p *Partition) Holds(meter string, t time.Time) bool {
	return meter >= p.Start && (p.End == "" || meter < p.End) &&
		!t.Before(p.From) && (p.Until == nil || t.Before(*p.Until))
}

// Change is one split, merge or move. Set exactly one of Split, Merge and Move.
type Change struct {
	Split PartitionID `json:"split,omitempty"`
	// At lists the ids at which to split. Without any, a split halves the load.
	At    []string      `json:"at,omitempty"`
	Merge []PartitionID `json:"merge,omitempty"`
	Move  PartitionID   `json:"move,omitempty"`
	// To names a store to move to. Without one, less loaded stores are chosen.
	To string `json:"to,omitempty"`
}

// Status is the health of a cluster.
type Status struct {
	// Health is ok, degraded or failing. Problems says why, with the worst first.
	Health string `json:"health"`
	// Settled means that every partition has all its replicas, caught up.
	Settled bool `json:"settled"`
	// Benched counts the groups that keep a replica out of sync because it often falls late.
	Benched int          `json:"benched,omitempty"`
	Nodes   []NodeStatus `json:"nodes"`
	// Dropping lists the "tags" and "measurements" that an upgraded cluster drops, until an operator chooses those settings.
	Dropping map[string][]string `json:"dropping,omitempty"`
	// Time is cluster time.
	Time     time.Time `json:"time"`
	Problems []Problem `json:"problems"`
	// MaxAge is how far behind Time a point may be stamped.
	MaxAge time.Duration `json:"max_age"`
	Front  Front         `json:"front,omitzero"`
	// Headroom is nil while some node has not reported its work, as during an upgrade.
	Headroom *Headroom `json:"headroom,omitempty"`
}

// Front is the part of a cluster that takes live points. In a small cluster that is all of it.
type Front struct {
	Groups    int      `json:"groups"`
	AllGroups int      `json:"all_groups"`
	Stores    []string `json:"stores"`
}

// Headroom says how busy the busiest node is, and would be in the events that a cluster is sized for.
type Headroom struct {
	Now Outlook `json:"now"`
	// ZoneLost is for the loss of the worst zone, or of the worst node if there are no zones. It is nil if there is only one.
	ZoneLost *Outlook `json:"zone_lost,omitempty"`
	// Fragility says which zone's loss would take a majority, and so stop some points or control, if any would.
	Fragility string `json:"fragility,omitempty"`
	// Heatwave is for a quarter of the fleet reporting three times as often.
	Heatwave Outlook `json:"heatwave"`
}

// An Outlook is for the node that would be busiest.
type Outlook struct {
	Node string `json:"node"`
	// Busy is the part of its cores that it would need, which may be over 1. Borne is set if that is at most 0.9.
	Busy  float64 `json:"busy"`
	Borne bool    `json:"borne"`
}

// Problem is something that an operator should know of.
type Problem struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// NodeStatus is the health of one node.
type NodeStatus struct {
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	Zone  string   `json:"zone,omitempty"`
	HTTP  string   `json:"http"`
	// State is up, down, catching_up, retiring or retired, or unknown while control cannot be reached.
	State         string `json:"state"`
	ControlLeader bool   `json:"control_leader"`
	PointsApplied uint64 `json:"points_applied"`
	// Leads is how many data groups the node leads.
	Leads int `json:"leads"`
	// MaintenanceUntil is zero unless the node is in maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// Work has the part of its cores that each kind of work has taken in about the last two minutes.
	Work map[string]float64 `json:"work,omitempty"`
}

// Schemes lists the schemes of [from, to). A zero time leaves that side open.
func (c *Client) Schemes(ctx context.Context, from, to time.Time) (Timeline, error) {
	var timeline Timeline
	err := c.Call(ctx, http.MethodGet, withRange("/v1/schemes", from, to), nil, &timeline)
	return timeline, err
}

// Partitions lists the partitions that overlap [from, to). A zero time leaves that side open.
func (c *Client) Partitions(ctx context.Context, from, to time.Time) ([]Partition, error) {
	var answer struct{ Partitions []Partition }
	err := c.Call(ctx, http.MethodGet, withRange("/v1/partitions", from, to), nil, &answer)
	return answer.Partitions, err
}

// Change makes one scheme of all the changes, or none, and returns its Version
// and Effective. The same requestID again gives the same answer; an empty one
// is drawn at random.
func (c *Client) Change(ctx context.Context, requestID string, changes ...Change) (Scheme, error) {
	return c.ChangeAndHold(ctx, requestID, 24*time.Hour, changes...)
}

// ChangeAndHold is Change with the time for which the autopilot must not undo the changes, in place of a day.
func (c *Client) ChangeAndHold(ctx context.Context, requestID string, hold time.Duration, changes ...Change) (Scheme, error) {
	if requestID == "" {
		requestID = rand.Text()
	}
	var scheme Scheme
	err := c.Call(ctx, http.MethodPost, "/v1/schemes", map[string]any{"request_id": requestID, "changes": changes, "hold": hold}, &scheme)
	return scheme, err
}

// Status returns the health of the cluster.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	err := c.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// Retire starts moving a node's replicas away. Status shows when it is retired.
func (c *Client) Retire(ctx context.Context, node string) error {
	return c.Call(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(node)+"/retire", nil, nil)
}

// Reinstate lets a node that is retiring or retired serve again.
func (c *Client) Reinstate(ctx context.Context, node string) error {
	return c.Call(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(node)+"/reinstate", nil, nil)
}

func withRange(path string, from, to time.Time) string {
	values := url.Values{}
	for name, bound := range map[string]time.Time{"from": from, "to": to} {
		if !bound.IsZero() {
			values.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	return path + "?" + values.Encode()
}
