package cluster

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A Fork says where the history of a node that has stopped as forked has placed points.
type Fork struct {
	Node   string
	Hash   uint64        // of its timeline
	Groups []ForkedGroup // group n is at index n
	// Horizon is above every point of which the node has heard.
	Horizon int64
}

// A ForkedGroup is a group as a forked node knew it.
type ForkedGroup struct {
	Members   []Member
	Founders  []uint64   `json:",omitempty"`
	RebuiltAt int64      `json:",omitempty"`
	Spans     []LostSpan `json:",omitempty"` // of its partitions
}

// Fork returns the Fork of a node that holds the view.
func (v *View) Fork(node string) *Fork {
	f := &Fork{Node: node, Hash: v.Timeline.Hash(), Horizon: v.Horizon()}
	for _, g := range v.Groups {
		f.Groups = append(f.Groups, ForkedGroup{Members: g.Members, Founders: g.Founders, RebuiltAt: g.RebuiltAt})
	}
	for _, p := range v.Timeline.Touching(point.Selector{To: timeline.Open}) {
		f.Groups[p.Group].Spans = append(f.Groups[p.Group].Spans, LostSpan{Keys: p.Keys, From: p.From, Until: p.Until})
	}
	return f
}

// hasLeft reports whether an update is of a history on which this node has forked. Nodes that have yet to be cured still offer it.
func (v *View) hasLeft(u *Update) bool {
	return slices.ContainsFunc(v.Bequests, func(b Bequest) bool {
		return b.Fork != nil && b.Incarnation == u.Incarnation && b.Fork.Hash == u.Clock.Hash
	})
}
