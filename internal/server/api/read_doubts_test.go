package api

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func disputeOfC(timeline.GroupID) []cluster.Doubt {
	return []cluster.Doubt{{Kind: cluster.Disputed, Keys: point.MeterRange("c"), From: 650e9, To: 651e9}}
}

func TestADoubtShowsInEveryAnswerThatItTouches(t *testing.T) {
	rig := newReadRig(t, fewReports())
	rig.Doubts = disputeOfC
	rig.Current.Clock.Horizon = 9999e9
	const listed = `"warnings":.*disputed.*"doubts":\[{"kind":"disputed","start":"c","end":"c\\u0000","from":650,"to":651}\],"complete":true`
	for target, want := range map[string]string{
		"/v1/readings?meter=c&from=600&to=700":          listed,
		"/v1/aggregate?prefix=&from=600&to=700":         listed,
		"/v1/top?prefix=&field=voltage&from=600&to=700": listed,
		"/v1/changes?prefix=&from=600&to=660":           listed,
		"/v1/latest?meter=c":                            listed,
		"/api/v1/query?query=voltage&time=660":          `"242".*"warnings":\["disputed`,
		"/api/v1/label/meter/values?start=600":          `"c".*"warnings":\["disputed`,
		"/v1/readings?meter=c&from=600&to=650":          `"to":650,"complete":true`,
		"/v1/readings?meter=b&meter=d&from=600&to=700":  `"to":700,"complete":true`,
	} {
		if status, body, err := rig.ask(target + "&precision=s"); status != http.StatusOK || !regexp.MustCompile("(?s)"+want).MatchString(body) {
			t.Errorf("%s: %d %s, %v", target, status, body, err)
		}
	}
}

func TestADoubtShowsInTheHeadersOfATable(t *testing.T) {
	rig := newReadRig(t, fewReports())
	rig.Doubts = disputeOfC
	for _, format := range []string{"csv", "parquet"} {
		response, err := http.Get(rig.url + "/v1/readings?meter=c&from=600&to=700&precision=s&format=" + format)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		warnings := response.Header.Values("Wattshed-Warning")
		if err != nil || len(warnings) != 1 || !strings.HasPrefix(warnings[0], "disputed") {
			t.Fatalf("%s has the warnings %q: %v", format, warnings, err)
		}
		if format == "parquet" {
			if kept, _ := parquet.NewReader(bytes.NewReader(body)).File().Lookup("Wattshed-Warning"); kept != warnings[0] {
				t.Errorf("the file has the warning %q", kept)
			}
		}
	}
}

func TestADoubtThatArisesDuringAnAnswerIsNotDropped(t *testing.T) {
	for format, want := range map[string]string{"json": "listed", "csv": "warned", "parquet": "cut"} {
		rig, pages := newReadRig(t, longHistory()), new(atomic.Int64)
		ask := func() (http.Header, []byte, error) {
			pages.Store(0)
			response, err := http.Get(rig.url + longQuestion + "&format=" + format)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return response.Header, body, err
		}
		var lastPage atomic.Int64
		rig.Doubts = func(timeline.GroupID) []cluster.Doubt {
			if pages.Add(1) != lastPage.Load() {
				return nil
			}
			return []cluster.Doubt{{Kind: cluster.Unverified, To: timeline.Open}}
		}
		if _, _, err := ask(); err != nil || pages.Load() < 4 {
			t.Fatalf("%d pages: %v", pages.Load(), err)
		}
		lastPage.Store(pages.Load() - 1)
		header, body, err := ask()
		warned := strings.HasPrefix(header.Get("Wattshed-Warning"), "unverified")
		got := map[string]bool{"listed": bytes.Contains(body, []byte(`"kind":"unverified"`)), "warned": warned, "cut": err != nil || warned}
		if !got[want] {
			t.Errorf("%s is not %s", format, want)
		}
	}
}

func TestTheClientHasAnAnswersDoubts(t *testing.T) {
	rig := newReadRig(t, fewReports())
	rig.Doubts = disputeOfC
	c, err := client.New(client.Config{URLs: []string{rig.url}})
	if err != nil {
		t.Fatal(err)
	}
	extent, err := c.ExportWithExtent(t.Context(), io.Discard, "readings", url.Values{"prefix": {""}, "from": {"600"}, "to": {"700"}, "precision": {"s"}})
	if doubts := extent.Doubts(); err != nil || len(doubts) != 1 || doubts[0].Kind != client.Disputed || doubts[0].From.Unix() != 650 || len(extent.Warnings()) != 1 {
		t.Errorf("got %+v and %q: %v", doubts, extent.Warnings(), err)
	}
}

func TestColumnsTellOfADoubtOrALossBeforeItsRows(t *testing.T) {
	rig, pages := newReadRig(t, longHistory()), new(atomic.Int64)
	const soundPages = 4
	rig.Doubts = func(timeline.GroupID) []cluster.Doubt {
		if pages.Add(1) <= soundPages {
			return nil
		}
		return []cluster.Doubt{{Kind: cluster.Unverified, To: timeline.Open}}
	}
	runs, err := clientOf(t, rig.url).ReadingRuns(t.Context(), client.Query{From: time.Unix(0, 0), To: time.Unix(1e6, 0)})
	if err != nil {
		t.Fatal(err)
	}
	if x := runs.Extent(); x.To.Unix() != 1e6 || len(x.Doubts()) > 0 || runs.Loss() != nil {
		t.Errorf("before the rows, the extent is %+v", x)
	}
	doubted := 0
	for runs.Next() {
		doubted += len(runs.Extent().Doubts())
	}
	if doubted == 0 || runs.Err() != nil {
		t.Errorf("no run came after the doubt of page %d of %d: %v", soundPages+1, pages.Load(), runs.Err())
	}
	rig = newReadRig(t, fewReports())
	group := rig.Current.Timeline.Place([]byte("c"), 640e9).Group
	rig.Current.Groups = []cluster.Group{{ID: group, Losses: []cluster.KnownLoss{{From: 640e9, Until: 645e9, Proven: true}}}}
	runs, err = clientOf(t, rig.url).ReadingRuns(t.Context(), client.Query{From: time.Unix(0, 0), To: time.Unix(1e6, 0)})
	if err != nil || runs.Loss() == nil || !runs.Next() {
		t.Fatalf("the loss is not known before the rows: %v", err)
	}
	runs.Close()
}

func TestHistoryListsItsDoubts(t *testing.T) {
	rig := newReadRig(t, fewReports())
	rig.Doubts = disputeOfC
	for meter, want := range map[string][]client.Doubt{
		"b": nil, "c": {{Kind: client.Disputed, Start: "c", End: "c\x00", From: time.Unix(650, 0).UTC(), To: time.Unix(651, 0).UTC()}},
	} {
		for page, err := range clientOf(t, rig.url).History(t.Context(), client.Query{Meters: []string{meter}, From: time.Unix(600, 0), To: time.Unix(700, 0)}) {
			if err != nil || !slices.Equal(page.Doubts, want) {
				t.Errorf("%s has the doubts %v: %v", meter, page.Doubts, err)
			}
		}
	}
}
