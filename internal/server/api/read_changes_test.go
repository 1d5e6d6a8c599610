package api

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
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
