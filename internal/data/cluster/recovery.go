package cluster

import "github.com/veltra-grid/wattshed/internal/data/timeline"

// RecoverRequest gives up on the missing members of groups that have lost their majority. With no Groups, it
// only asks what that would cost.
type RecoverRequest struct {
	Groups []timeline.GroupID `json:"groups"` // ControlGroup stands for control
}

// Loss describes a group without a majority, and what recovering it gives up.
type Loss struct {
	Group timeline.GroupID `json:"group"`
	// Missing are the nodes whose copies are given up. For control, they are all that cannot be reached.
	Missing []string `json:"missing"`
	// Survivor is the node whose copy goes on. A data group may have none.
	Survivor   string                 `json:"survivor"`
	Partitions []timeline.PartitionID `json:"partitions"` // those that may lack points
	Effect     string                 `json:"effect"`     // the same in words
	Recovered  bool                   `json:"recovered"`
}
