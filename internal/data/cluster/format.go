package cluster

import "errors"

// Format numbers the sets of log entries, files and messages that a cluster may use. Control raises a cluster's
// format once every node supports the next, and it never falls. Until then, a newer program writes nothing that an
// older one cannot read. The first release had none, which counts as 0.
type Format uint32

// Format2 allows what docs/formats/README.md lists under that number.
const Format2 Format = 2

// NewestFormat is the highest format that this program supports.
const NewestFormat Format = 2

// ErrTooOld marks data of a format above NewestFormat.
var ErrTooOld = errors.New("this program is too old for the cluster's format; upgrade it")

// CommonFormat returns the highest format that all the nodes support, less those that are retired.
func (v *View) CommonFormat() (common Format) {
	common = NewestFormat
	for _, n := range v.Nodes {
		if n.Format < common && (!n.Retiring || v.HoldsReplica(n.Name)) {
			common = n.Format
		}
	}
	return common
}
