package control

import (
	"reflect"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
)

// The settings of a bequest are later than those that control was recovered with, and earlier than any order since. Node.Overruled
// has these names for the settings that such orders have changed.
const (
	hotRetentionSetting  = "hot-retention"
	coldRetentionSetting = "cold-retention"
	maxAgeSetting        = "max-age"
)

// choices copy the settings of which the latest value holds.
var choices = []struct {
	name string
	copy func(to, from *cluster.Settings)
}{
	{cluster.LeadSetting, func(to, from *cluster.Settings) { to.Lead = from.Lead }},
	{cluster.MaxFutureSetting, func(to, from *cluster.Settings) { to.MaxFuture = from.MaxFuture }},
	{cluster.AutopilotSetting, func(to, from *cluster.Settings) { to.Autopilot = from.Autopilot }},
	{cluster.ColdURLSetting, func(to, from *cluster.Settings) { to.ColdURL = from.ColdURL }},
	{cluster.FieldTagsSetting, func(to, from *cluster.Settings) { to.FieldTags = from.FieldTags }},
	{cluster.IgnoreTagsSetting, func(to, from *cluster.Settings) {
		if _, unchosen := from.Dropping[cluster.DroppedTags]; !unchosen {
			to.Series = to.Choose(&from.IgnoreTags, nil, nil)
		}
	}},
	{cluster.MeasurementsSetting, func(to, from *cluster.Settings) {
		if _, unchosen := from.Dropping[cluster.DroppedMeasurements]; !unchosen && !from.Unclaimed() {
			to.Series = to.Choose(nil, nil, &from.Measurements)
		}
	}},
}

// overruleBequests drafts a note, for each unheard node, of the settings that an order changes or names. A retention that it does
// not shorten is no consent to shorten a lost one.
func (d *draft) overruleBequests(to *cluster.Settings, named []string) {
	var names []string
	note := func(name string, changed bool) {
		if changed {
			names = append(names, name)
		}
	}
	old := d.view.Settings
	note(hotRetentionSetting, to.HotRetention < old.HotRetention)
	note(coldRetentionSetting, to.ColdRetention < old.ColdRetention)
	note(maxAgeSetting, to.AgeLimit() < old.AgeLimit())
	for _, c := range choices {
		next := old
		c.copy(&next, to)
		note(c.name, slices.Contains(named, c.name) || !reflect.DeepEqual(next, old))
	}
	for _, n := range d.view.Nodes {
		if n.MayKnowMore() && len(names) > 0 {
			d.setNode(overruled(n, names...))
		}
	}
}

func overruled(n cluster.Node, names ...string) cluster.Node {
	n.Overruled = slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.Overruled, names))))
	return n
}

// waived returns a node's record once an operator has accepted the loss of all that it has. Its orders still count if it returns,
// but for a move of the cold store, since data goes cold in the present one from now on.
func waived(n cluster.Node) cluster.Node {
	if n.GivenUp = 0; n.MayKnowMore() {
		n.Unheard, n.Waived = cluster.Moment{}, n.Told()
		n = overruled(n, cluster.ColdURLSetting)
	}
	return n
}

// inheritChoices takes those of a bequest's choices that no later order has overruled.
func (d *draft) inheritChoices(b *cluster.Bequest, overruled []string) {
	for _, c := range choices {
		if !slices.Contains(overruled, c.name) {
			c.copy(d.Settings, &b.Settings)
		}
	}
	if former := d.view.Settings.ColdURL; d.Settings.ColdURL != former {
		d.FormerColdURL = former
		d.recordMark(d.Settings.ColdURL, b.BucketNonce)
		changes := d.Edits
		changes.Records = append(editlog.Reopen(d.view).Records, changes.Records...)
		d.changeEdits(changes)
	}
}

// inheritSettings takes the added fields, and whichever retentions keep more, unless a later order has shortened them.
func (d *draft) inheritSettings(lost *cluster.Settings, overruled []string) error {
	s := d.Settings
	if lost.HasFields(s.Fields) {
		s.Fields, s.FieldKinds = lost.Fields, lost.FieldKinds.With(s.FieldKinds)
	}
	if lost.AgeLimit() > s.AgeLimit() && !slices.Contains(overruled, maxAgeSetting) {
		s.MaxAge = lost.MaxAge
	}
	if !slices.Contains(overruled, coldRetentionSetting) {
		s.ColdRetention = max(s.ColdRetention, lost.ColdRetention)
	}
	if !slices.Contains(overruled, hotRetentionSetting) {
		s.HotRetention = max(s.HotRetention, lost.HotRetention)
	}
	s.SetHotRetention(min(s.HotRetention, s.ColdRetention))
	return s.ValidateChange(&d.view.Settings)
}
