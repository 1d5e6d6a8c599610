package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A node that stops as forked salvages nothing until an operator has cured it. So it first tells control what it knows, and control
// declares the points that it may hold as lost. Each such loss closes when the copies that it awaits have been salvaged.

// takeFork takes the bequests of a node that is about to stop. The last is of the view that has forked.
func (l *leader) takeFork(left []cluster.Bequest) (none, error) {
	if len(left) == 0 || left[len(left)-1].Fork == nil {
		return none{}, rpc.Errorf(rpc.Invalid, "a forked node has not said what it holds")
	}
	view, last := l.view(), &left[len(left)-1]
	fork := last.Fork
	if view.Incarnation < last.Incarnation || view.Incarnation == last.Incarnation && view.Timeline.Hash() == fork.Hash {
		return none{}, &rpc.Error{Code: rpc.NotLeader} // This is the control that the node has followed so far.
	}
	err := l.amend(func(d *draft) error { return l.declareFork(d, fork, true) })
	for i := 0; i < len(left) && err == nil; i++ {
		err = l.amend(func(d *draft) error {
			if n := d.view.Node(fork.Node); n != nil && n.MayKnowMore() && left[i].After(n.Told()) {
				d.inherit(*n, &left[i], l.declare)
			}
			return nil
		})
	}
	return none{}, err
}

// declareFork drafts the known losses that a fork shows. It rebuilds each group that control has lost, as one with no copy, since
// only a group that exists has its copies salvaged and its folder of the bucket searched. A node that has not stopped has been
// cured, and its copies of the other groups may be gone already.
func (l *leader) declareFork(d *draft, fork *cluster.Fork, stopped bool) error {
	groups, reports := slices.Clone(d.view.Groups), l.fresh(downAfter)
	maps.DeleteFunc(reports, func(_ string, r *cluster.Report) bool { return r.Position.Incarnation != d.view.Incarnation })
	for id := len(groups); id < len(fork.Groups); id++ {
		if err := l.rebuild(d, assessment{group: cluster.Group{ID: timeline.GroupID(id), Live: true}, reports: reports}); err != nil {
			return err
		}
		groups = append(groups, d.Groups[len(d.Groups)-1])
	}
	for id := 1; id < len(fork.Groups); id++ {
		was, g := &fork.Groups[id], &groups[id]
		loss := cluster.KnownLoss{From: g.RebuiltFrom, Until: max(g.RebuiltAt, fork.Horizon), Needed: 1}
		lostWhole := id >= len(d.view.Groups)
		if reused := len(g.Founders) > 0 && g.RebuiltAt == 0 && !slices.Equal(g.Founders, was.Founders); stopped && reused {
			lostWhole, loss.Until = true, max(loss.Until, l.pointsBelow(d.view))
		}
		for _, m := range was.Members {
			wentOn := slices.ContainsFunc(g.Members, func(now cluster.Member) bool { return now.Replica == m.Replica || now.Inherits == m.Replica })
			if lostWhole || stopped && m.Node == fork.Node && g.RebuiltAt != was.RebuiltAt && !wentOn {
				loss.Awaits = append(loss.Awaits, m.Replica)
			}
		}
		if loss.ID = xxhash.Sum64String(fmt.Sprint(loss.Awaits)) | 1; len(loss.Awaits) == 0 || g.Knows(loss.ID) {
			continue
		}
		shares := sharesOf(loss, was.Spans, d.view.Timeline)
		if _, owns := shares[g.ID]; !owns && len(shares) > 0 { // The copies are reviewed in their own group.
			shares[g.ID] = loss
		}
		for _, owner := range slices.Sorted(maps.Keys(shares)) {
			l.declare(&groups[owner], shares[owner])
			d.setGroup(groups[owner])
		}
	}
	return nil
}

// sharesOf cuts a loss to the time in which each group now owns some of the spans.
func sharesOf(loss cluster.KnownLoss, spans []cluster.LostSpan, line *timeline.Timeline) map[timeline.GroupID]cluster.KnownLoss {
	shares := map[timeline.GroupID]cluster.KnownLoss{}
	for _, span := range spans {
		sel := point.Selector{Keys: span.Keys, From: max(span.From, loss.From), To: min(span.Until, loss.Until)}
		if sel.From >= sel.To {
			continue
		}
		for _, owner := range line.Touching(sel) {
			share := loss
			share.From, share.Until = max(sel.From, owner.From), min(sel.To, owner.Until)
			if earlier, found := shares[owner.Group]; found {
				share.From, share.Until = min(share.From, earlier.From), max(share.Until, earlier.Until)
			}
			shares[owner.Group] = share
		}
	}
	return shares
}

// closeShares closes the group's shares of the losses whose copies another group has salvaged, with nothing left over.
func closeShares(g *cluster.Group, view *cluster.View) {
	g.Losses = slices.DeleteFunc(g.Losses, func(loss cluster.KnownLoss) bool {
		closed := len(loss.Awaits) > 0 && slices.ContainsFunc(view.Groups, func(other cluster.Group) bool {
			return len(other.Losses) == 0 && slices.Contains(other.Closed, loss.ID)
		})
		if closed {
			noteClosed(g, loss.ID)
		}
		return closed
	})
}
