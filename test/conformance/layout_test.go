package conformance

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// open returns the partitions that have no end, by their first id.
func (n *node) open() map[string]object {
	open := map[string]object{}
	for _, p := range n.get("/v1/partitions?precision=ns").is(200, "").list("partitions") {
		if p["until"] == nil {
			open[p["start"].(string)] = p
		}
	}
	return open
}

func TestSchemeOneIsCutAtTheSamplesQuantiles(t *testing.T) {
	s := newSite(t)
	n := s.single("--autopilot=false --partitions 2 --sample-meters " + s.file("ids", "d\nb\na\nc\n"))
	n.get("/v1/partitions?precision=ms").is(200, `{"partitions":[
		{"id":"*","start":"","end":"c","from":0,"until":null,"replicas":["n1"],"leader":"n1"},{"start":"c","end":"","from":0,"until":null}]}`)
	n.get("/v1/schemes").is(200, `{"horizon":"*","schemes":[{"version":1,"effective":"1970-01-01T00:00:00Z","begins":["*","*"],"ends":[]}]}`)
}

func TestPartitionsMayBeAskedForWithoutASample(t *testing.T) {
	n := newSite(t).single("--partitions 4")
	n.get("/v1/partitions").is(200, `{"partitions":[{"end":"900"},{"end":"i00"},{"end":"r00"},{"end":""}]}`)
	n.write("r,meter=a load=1 %d", thisSecond()).is(204, "")
}

func TestChangingTheScheme(t *testing.T) {
	n := newSite(t).single("--autopilot=false --lead 1s")
	first := n.open()[""]["id"]
	horizon := integer(n.get("/v1/schemes?precision=ns").body["horizon"])
	split := fmt.Sprintf(`{"request_id":"x","changes":[{"split":%v,"at":["g","p"]}]}`, first)
	effective := integer(n.change("%s", split).is(200, `{"version":2}`).body["effective"])
	if effective < horizon || effective%1e6 != 0 {
		t.Errorf("the threshold %d is below the horizon %d, or between milliseconds", effective, horizon)
	}
	n.change("%s", split).is(200, `{"version":2,"effective":%d}`, effective)
	n.send(http.MethodPost, "/v1/schemes", split).is(200, `{"effective":%q}`, time.Unix(0, effective).UTC().Format(time.RFC3339Nano))
	n.get("/v1/schemes?precision=ms").is(200, `{"schemes":["*",{"version":2,"effective":%d,"begins":["*","*","*"],"ends":[%v]}]}`, effective/1e6, first)
	n.get("/v1/partitions?precision=ns&from=0&to=%d", effective).is(200, `{"partitions":[{"id":%v,"until":%d}]}`, first, effective)
	n.get("/v1/partitions?precision=ns&from=%d", effective).is(200, `{"partitions":["*","*","*"]}`)
	n.get("/v1/schemes?precision=ns&from=%d", effective).is(200, `{"schemes":[{"version":2}]}`)

	open := n.open()
	low, middle, high := open[""]["id"], open["g"]["id"], open["p"]["id"]
	for change, status := range map[string]int{
		fmt.Sprintf(`{"split":%v,"at":["c"]}`, first): 409, fmt.Sprintf(`{"merge":[%v,%v]}`, first, high): 409, `{"split":999}`: 404,
		fmt.Sprintf(`{"split":%v,"at":["c"]}`, high): 400, fmt.Sprintf(`{"merge":[%v,%v]}`, low, high): 400, `{}`: 400, `nonsense`: 400,
	} {
		n.change(`{"request_id":%q,"changes":[{"split":%v,"at":["k"]},%s]}`, change, middle, change).is(status, errorShape)
	}
	n.change(`{"changes":[{"merge":[%v,%v]},{"move":%v}]}`, middle, low, high).is(200, `{"version":3}`)
	n.change(`{"changes":[{"move":%v,"to":"n1"}]}`, n.open()["p"]["id"]).is(200, `{"version":4}`)
	n.change("%s", split).is(200, `{"version":2,"effective":%d}`, effective)
}

func TestASplitWithoutACutHalvesTheLoad(t *testing.T) {
	n := newSite(t).single("--autopilot=false --lead 20s")
	lines := ""
	for i := range 1000 {
		lines += fmt.Sprintf("r,meter=m%03d load=1 %d\n", i, thisSecond())
	}
	n.write("%s", lines).is(204, "")
	n.change(`{"request_id":"x","changes":[{"split":%v}]}`, n.open()[""]["id"]).is(200, `{"version":2}`)
	if cut := n.open()[""]["end"].(string); cut < "m3" || cut > "m7" {
		t.Errorf("m000 to m999 were cut at %q", cut)
	}
}

func TestAnyMixOfRolesZonesJoiningAndRetiring(t *testing.T) {
	s := newSite(t)
	nodes := s.nodes("control", "control,router", "store,control --zone a", "store,router --zone a", "store --zone b", "router,store --zone c")
	router := nodes[1]
	s.run("init --url http://%s --stores 4 --lead 1s --autopilot=false --partitions 4 --sample-meters %s", nodes[0].http, s.file("ids", "a\nb\nc\nd\n"))
	for _, n := range nodes {
		n.awaitReady()
	}
	now := thisSecond()
	nodes[3].write("r,meter=a load=1 %d", now).is(204, "")
	for _, p := range router.open() {
		if replicas := p["replicas"].([]any); len(replicas) != 3 || !slices.Contains(replicas, "n5") || !slices.Contains(replicas, "n6") {
			t.Errorf("the replicas of %v are not in three zones", p)
		}
	}

	late := &node{site: s, name: "late", roles: "store --zone b", listen: s.address(), http: s.address(), flags: router.flags}
	late.boot()
	late.awaitReady()
	old := router.open()[""]["id"]
	router.change(`{"request_id":"m","changes":[{"move":%v,"to":"late"}]}`, old).is(200, `{"version":2}`)
	if moved := router.open()[""]; !slices.Contains(moved["replicas"].([]any), "late") {
		t.Errorf("after the move there is %v", moved)
	}

	router.order(http.MethodPost, "/v1/nodes/nobody/retire", "").is(404, errorShape)
	router.order(http.MethodPost, "/v1/nodes/n5/retire", "").is(202, "")
	router.await("/v1/status", `{"settled":true,"nodes":[{"name":"late","state":"up"},"*","*","*","*",{"name":"n5","state":"retired"},"*"]}`)
	nodes[4].kill()
	late.get("/v1/replicas/%v/readings?precision=ns", old).is(200, `{"rows":[{"meter":"a","time":%d,"load":1}],"complete":true}`, now)
	nodes[5].kill()
	router.await("/v1/status", `{"settled":false,"nodes":["*","*","*","*","*",{"state":"retired"},{"name":"n6","state":"down"}]}`)
	localtest.Eventually(t, func() error { return router.readAll("prefix=").match(200, `{"rows":[{"meter":"a"}]}`) })
}
