package cluster

import "time"

// Serves reports whether the node's replicas can take part in their groups.
func (n *Node) Serves() bool { return !n.Down && !n.Stuck }

// InMaintenance reports whether the node is in maintenance now.
func (v *View) InMaintenance(n *Node) bool { return n.MaintenanceUntil > v.Clock.Now() }

// HasRoom reports whether a group can take points: either no member is full, or a majority serves
// and is not full.
func (v *View) HasRoom(g *Group) bool {
	return g.HasRoom(func(m Member) (full, serves bool) {
		node := v.Node(m.Node)
		return node.Full, node.Serves()
	})
}

// HasRoom is View.HasRoom for a caller that knows more of the members than the view does.
func (g *Group) HasRoom(state func(Member) (full, serves bool)) bool {
	var members, roomy, full int
	for _, m := range g.Members {
		if m.Leaving {
			continue
		}
		members++
		if isFull, serves := state(m); isFull {
			full++
		} else if serves {
			roomy++
		}
	}
	return full == 0 || 2*roomy > members
}

// Reserve returns the part of the disk that points may not use, since freeing space takes some: old data is dropped only
// after an entry in the log and a checkpoint. It is a twentieth of the disk within bounds, and never over a quarter.
func (u Usage) Reserve() int64 {
	const least, most = 64 << 20, 2 << 30
	return min(max(u.DiskTotal/20, least), most, u.DiskTotal/4)
}

// Full reports whether a disk is down to its reserve. A disk that was full stays so until 1.5 times
// the reserve is free.
func (u Usage) Full(was bool) bool {
	reserve := u.Reserve()
	if was {
		reserve += reserve / 2
	}
	return u.DiskFree < reserve
}

// Lines counts what a router has been sent since it started.
type Lines struct {
	Stored  int64
	Refused int64 // because the cluster was too busy, or did not answer
	// Requests counts those with live points, and Scattered those of them that IsScattered.
	Requests, Scattered int64
}

// IsScattered reports whether a request for some of the groups that take live points would gain if those were fewer.
func IsScattered(groups, front int) bool {
	const many = 8
	return groups >= min(many, (front+1)/2)
}

// MaintenanceRequest puts nodes into maintenance for a time from now. A time of
// 0 ends their maintenance.
type MaintenanceRequest struct {
	Nodes []string      `json:"nodes"`
	For   time.Duration `json:"for"`
}

// DefaultHold is how long the autopilot leaves a requested change alone, unless the request says.
const DefaultHold = day
