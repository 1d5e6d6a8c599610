package api

import (
	"bytes"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// newFeedRig has a reading that was posted at 700.5 s, when its timestamp was cold. Time is final up to 720 s.
func newFeedRig(t *testing.T) *readRig {
	rig := newReadRig(t, []querytest.Point{report("a", 70, 1, 2, 3), report("a", 610, 4, 5, 6), report("a", 725, 7, 8, 9)})
	rig.PostedAt = func(p querytest.Point) int64 { return map[int64]int64{70e9: 700.5e9}[p.Time] }
	rig.SetTiers(querytest.Tiers{ColdBelow: 600e9, Floor: 720e9})
	view := rig.Current
	view.Cluster, view.Clock.Time, view.Clock.Horizon = "c1", 720e9+int64(view.Settings.LateWindow), 800e9
	return rig
}

func TestChangesHaveThePublishedShape(t *testing.T) {
	const (
		late   = `{"meter":"a","time":70,"posted":700,"voltage":1,"load":2,"temperature":3}`
		onTime = `{"meter":"a","time":610,"posted":610,"voltage":4,"load":5,"temperature":6}`
		ending = `],"reread":[],"cluster":"c1","from":600,`
	)
	rig := newFeedRig(t)
	for form, want := range map[string]struct {
		status int
		text   string
	}{
		"precision=s&from=600":                   {200, `{"rows":[` + late + "," + onTime + ending + `"to":720,"complete":true}`},
		"precision=s&from=600&cluster=c1&to=700": {200, `{"rows":[` + onTime + ending + `"to":700,"complete":true}`},
		"precision=s&from=600&late=only":         {200, `{"rows":[` + late + ending + `"to":720,"complete":true}`},
		"precision=s&from=600&span=70s":          {200, `{"rows":[` + onTime + ending + `"to":630,"complete":true}`},
		"precision=s&from=600&span=1h":           {200, `"to":720,`},
		"precision=s&from=730":                   {200, `{"rows":[],"reread":[],"cluster":"c1","from":730,"to":730,"complete":true}`},
		"from=1970-01-01T00:10:00Z":              {200, `"time":"1970-01-01T00:01:10Z","posted":"1970-01-01T00:11:40.5Z",`},
		"precision=s&from=600&format=csv":        {200, "temperature.sum,posteda,70,,1,1,2,3,,,,,,,,,,,,,700a,610,"},
		"precision=s&from=599":                   {410, "back only to 1970-01-01T00:10:00Z"},
		"precision=s&from=600&to=721":            {503, "not final"},
		"precision=s&from=600&to=9000":           {503, "not final"},
		"precision=s&from=600&cluster=c2":        {409, "this is cluster c1"},
		"precision=s&from=600&to=700&span=1m":    {400, "span"},
		"precision=s&from=600&span=1500ms":       {400, "span"},
		"precision=s&from=600&late=yes":          {400, "late"},
		"precision=s":                            {400, "from is missing"},
	} {
		status, body, err := rig.ask("/v1/changes?prefix=&" + form)
		if err != nil || status != want.status || !strings.Contains(strings.ReplaceAll(body, "\n", ""), want.text) {
			t.Errorf("%s gave %d %s, %v; want %v", form, status, body, err, want)
		}
	}
}

// A to that was rounded down only when it was spelt would make the next range repeat the end of this one.
func TestTheDefaultEndOfChangesIsExactInTheirPrecision(t *testing.T) {
	rig := newFeedRig(t)
	rig.SetTiers(querytest.Tiers{Floor: 700.7e9})
	if _, body, _ := rig.ask("/v1/changes?prefix=&precision=s&from=600&late=only"); !strings.Contains(body, "\"rows\":[\n]") || !strings.Contains(body, `"to":700,`) {
		t.Errorf("got %s", body)
	}
}

func TestAFieldDoesNotTakeTheNameOfAKeyOfTheFeed(t *testing.T) {
	rig := newFeedRig(t)
	rig.Current.Settings.Fields = []string{"posted", "edit", "load"}
	if _, body, _ := rig.ask("/v1/changes?prefix=&precision=s&from=700"); !strings.Contains(body, `"posted":700,"posted.value":1,"edit.value":2,"load":3}`) {
		t.Errorf("got %s", body)
	}
}

func TestChangesInParquetSayWhenTheyWerePosted(t *testing.T) {
	_, body, _ := newFeedRig(t).ask("/v1/changes?prefix=&precision=s&from=700&format=parquet")
	type row struct {
		Posted time.Time `parquet:"posted,optional,timestamp(nanosecond)"`
		Load   float64   `parquet:"load,optional"`
	}
	rows, err := parquet.Read[row](bytes.NewReader([]byte(body)), int64(len(body)))
	if err != nil || len(rows) != 1 || rows[0].Posted.UnixMilli() != 700_500 || rows[0].Load != 2 {
		t.Errorf("got %v, %v", rows, err)
	}
}

// takeEverywhere gives every group the same erasures and notices.
func (r *readRig) takeEverywhere(edited catalog.Edited) {
	r.Edited, r.Current.Format = map[timeline.GroupID]catalog.Edited{}, cluster.NewestFormat
	for _, p := range r.Current.Timeline.Touching(point.Selector{To: math.MaxInt64}) {
		r.Edited[p.Group] = edited
	}
}

func (r *readRig) requireReread(form, want string) {
	r.t.Helper()
	if _, body, _ := r.ask("/v1/changes?precision=s&from=700&" + form); !strings.Contains(body, `"reread":[`+want+"]") {
		r.t.Errorf("%.60s gave %.600s, want the ranges %s", form, body, want)
	}
}

func TestRereadRangesHaveOnlyTheConsumersMeters(t *testing.T) {
	rig := newFeedRig(t)
	rig.takeEverywhere(catalog.Edited{Notices: []catalog.Notice{{Start: "m", End: "\U0010ffff", To: 60e9, Posted: 710e9}}})
	rig.requireReread("prefix=п", `{"start":"п","end":"р","from":0,"to":60}`)
	rig.requireReread("meter=a&meter=n&meter=p", `{"start":"n","end":"n\u0000","from":0,"to":60},{"start":"p","end":"p\u0000","from":0,"to":60}`)
}

func TestTheFeedOfALongListTellsOfEveryDelete(t *testing.T) {
	rig, form := newFeedRig(t), url.Values{}
	for i := range 9000 {
		form.Add("meter", fmt.Sprintf("m%04d", i))
	}
	rig.takeEverywhere(catalog.Edited{Erasures: catalog.Erasures{{Meter: "m5000x", To: 700e9, Posted: 710e9}, {Meter: "m8999", To: 700e9, Posted: 710e9}}.Table()})
	rig.requireReread(form.Encode(), `{"start":"m8999","end":"m8999\u0000","from":0,"to":700,"erased":true}`)
}

func TestAnErasedRangeHasNothingThatMayRemain(t *testing.T) {
	const meter = `{"start":"m","end":"m\u0000",`
	rig := newFeedRig(t)
	rig.takeEverywhere(catalog.Edited{Erasures: catalog.Erasures{{Meter: "m", From: 610e9, To: 620.5e9, Posted: 710e9}}.Table()})
	rig.requireReread("meter=m", meter+`"from":610,"to":620,"erased":true},`+meter+`"from":620,"to":621}`)
	rig.takeEverywhere(catalog.Edited{Bucket: 60e9, Erasures: catalog.Erasures{{Meter: "m", From: 130e9, To: 550e9, Posted: 710e9, Cut: true, Below: 480e9}}.Table()})
	rig.requireReread("meter=m", meter+`"from":130,"to":550,"erased":true},`+meter+`"from":120,"to":180}`)
}

func TestAGroupTellsOnlyOfItsOwnPartOfADelete(t *testing.T) {
	rig := newFeedRig(t)
	all := rig.Current.Timeline.Touching(point.Selector{To: math.MaxInt64})
	p := all[slices.IndexFunc(all, func(p *timeline.Partition) bool {
		return p.Until < 700e9 && rig.Current.Timeline.Place([]byte(p.Keys.Start+"0"), p.Until).Group != p.Group
	})]
	erasure := catalog.Erasure{Meter: p.Keys.Start + "0", From: p.Until - 5e9, To: p.Until + 5e9, Posted: 710e9, Below: 1}
	rig.takeEverywhere(catalog.Edited{})
	rig.Edited[p.Group] = catalog.Edited{Erasures: catalog.Erasures{erasure}.Table()}
	rig.requireReread("prefix=", fmt.Sprintf(`{"start":%q,"end":"%[1]s\u0000","from":%d,"to":%d,"erased":true}`, erasure.Meter, erasure.From/1e9, p.Until/1e9))
}

func TestAGroupThatErasesAPartOfAColdBucketHasAllOfItReread(t *testing.T) {
	rig := newFeedRig(t)
	all := rig.Current.Timeline.Touching(point.Selector{To: math.MaxInt64})
	p := all[slices.IndexFunc(all, func(p *timeline.Partition) bool {
		return p.Until < 540e9 && p.Until%60e9 != 0 && rig.Current.Timeline.Place([]byte(p.Keys.Start+"0"), p.Until).Group != p.Group
	})]
	bucket := point.AlignDown(p.Until, 60e9)
	erasure := catalog.Erasure{Meter: p.Keys.Start + "0", From: bucket, To: bucket + 60e9, Posted: 710e9}
	for _, owner := range []timeline.GroupID{p.Group, rig.Current.Timeline.Place([]byte(erasure.Meter), p.Until).Group} {
		rig.takeEverywhere(catalog.Edited{})
		rig.Edited[owner] = catalog.Edited{Erasures: catalog.Erasures{erasure}.Table()}
		if _, body, _ := rig.ask("/v1/changes?precision=s&from=700&prefix="); !strings.Contains(body, fmt.Sprintf(`"from":%d,"to":%d}`, erasure.From/1e9, erasure.To/1e9)) {
			t.Errorf("no range of group %d has the whole bucket: %s", owner, body)
		}
	}
}

func TestALateRowOfABucketThatAnotherGroupHasMadeColdCallsForARead(t *testing.T) {
	line := newFeedRig(t).Current.Timeline
	all := line.Touching(point.Selector{To: math.MaxInt64})
	ended := all[slices.IndexFunc(all, func(p *timeline.Partition) bool {
		return p.Until < 540e9 && p.Until%60e9 != 0 && line.Place([]byte(p.Keys.Start+"0"), p.Until).Group != p.Group
	})]
	meter, start := ended.Keys.Start+"0", ended.Until/60e9*60
	rig := newReadRig(t, []querytest.Point{{Meter: meter, Time: ended.Until, Values: report(meter, 0, 1, 2, 3).Values}})
	rig.PostedAt = func(querytest.Point) int64 { return 710e9 }
	rig.Current.Clock.Time, rig.Current.Clock.Horizon, rig.Current.Edits.Last = 720e9+int64(rig.Current.Settings.LateWindow), 800e9, 1

	rig.SetTiers(querytest.Tiers{ColdBelow: start * 1e9, Floor: 720e9})
	rig.requireReread("meter="+meter, "")
	rig.SetTiers(querytest.Tiers{ColdBelow: 600e9, Floor: 720e9})
	bucket := fmt.Sprintf(`{"start":%q,"end":"%s\u0000","from":%d,"to":%d}`, meter, meter, start, start+60)
	rig.requireReread("meter="+meter, bucket)

	// The group with the cold part is not asked once it has a lull, and the one that is asked has the bucket hot.
	rig.SetTiers(querytest.Tiers{ColdBelow: start * 1e9, Floor: 720e9})
	rig.Current.Groups = make([]cluster.Group, ended.Group+1)
	rig.Current.Lulls = cluster.Lulls{ended.Group: {Group: ended.Group, Below: ended.Until, Edit: 1, Incarnation: rig.Current.Incarnation}}
	rig.requireReread("meter="+meter, bucket)
}
