package conformance

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestOnlyInitFormsAClusterAndItWaitsForItsNodes(t *testing.T) {
	s := newSite(t)
	nodes := s.nodes("control,store,router", "control,store,router", "control,store,router")
	localtest.Eventually(t, func() error { return nodes[0].get("/ready").match(503, "") })
	time.Sleep(2 * time.Second)
	nodes[0].get("/ready").is(503, "")
	nodes[0].write("r,meter=a load=1 %d", thisSecond()).is(503, `{"accepted":0,"refused":[{"retryable":true}]}`)
	nodes[0].readAll("prefix=").is(503, errorShape)
	for _, n := range nodes {
		n.kill()
	}
	form := s.command("init --url http://%s --stores 3", nodes[0].http)
	localtest.Must(t, form.Start())
	for _, n := range nodes {
		time.Sleep(300 * time.Millisecond)
		n.boot()
	}
	localtest.Must(t, form.Wait())
	for _, n := range nodes {
		n.awaitReady()
		n.write("r,meter=a load=1 %d", thisSecond()).is(204, "")
	}
	s.run("init --url http://%s --stores 3", nodes[1].http)
	nodes[2].get("/v1/schemes").is(200, `{"schemes":[{"version":1}]}`)
}

func TestOneNodeRestartsWithTheSameCommandLine(t *testing.T) {
	n, now := newSite(t).single(""), thisSecond()
	n.write("r,meter=a load=1 %[1]d\nr,meter=b load=1 %[1]d\nr,meter=a load=1 %[1]d", now).is(204, "")
	n.await("/v1/status", `{"nodes":[{"points_applied":2}]}`)
	n.kill()
	n.boot()
	n.awaitReady()
	n.readAll("prefix=").is(200, `{"rows":["*","*"],"complete":true}`)
	n.write("r,meter=a load=2 %d", now).is(422, `{"refused":[{"reason":"conflict"}]}`)
	n.write("r,meter=a load=2 %d", time.Now().UnixNano()).is(204, "")
}

func TestUpTakesClusterSettings(t *testing.T) {
	for _, size := range []string{"", "--stores 1 --replicas 1", "--stores 4 --routers 2 --replicas 2"} {
		t.Run(size, func(t *testing.T) {
			s := newSite(t)
			router := &node{site: s, http: s.address()}
			s.start("up --dir data --http %s --fields kwh --lead 3s --late-window 20s --hot-retention 60s --cold-bucket 20s --cold-retention 200s %s", router.http, size)
			router.awaitReady()
			router.write("r,meter=a kwh=1 %d", thisSecond()).is(204, "")
			router.readAll("prefix=").is(200, `{"rows":[{"kwh":1}],"retained_from":"*"}`)
			router.await("/v1/status", `{"settled":true}`)
		})
	}
}

func TestTheDocumentedDefaultsAreAcceptedAsSettings(t *testing.T) {
	s := newSite(t)
	n := s.single("--lead 20s --late-window 15m --max-future 10s --hot-retention 7d --cold-bucket 5m --cold-retention 1096d " +
		"--keep-raw=false --fields voltage,load,temperature --meter-tag meter --autopilot=true " + s.coldStore())
	n.send(http.MethodPost, "/write?precision=s", fmt.Sprint("r,meter=a load=1 ", time.Now().Unix()+5)).is(204, "")
}

func TestListeningBeyondLoopbackNeedsCredentialsOrInsecure(t *testing.T) {
	s := newSite(t)
	own, open := s.address(), fmt.Sprint("0.0.0.0:", s.port)
	const start = "node --name a --roles control --dir a --listen %s --control %s --http %s"
	for _, line := range []string{fmt.Sprintf(start, open, own, s.address()), fmt.Sprintf(start, own, own, open), "cold-store --dir c --listen " + open} {
		output, err := s.command("%s", line).CombinedOutput()
		if err == nil || localtest.Contains(string(output), "--insecure") != nil {
			t.Errorf("%s ended with %v: %s", line, err, output)
		}
	}
}

func TestANodeRefusesAnotherHostsCertificate(t *testing.T) {
	s := newSite(t)
	localtest.Must(t, s.command("credentials --out secrets --roles control db1.example").Run())
	own := s.address()
	const start = "node --name a --roles control --dir a --listen %s --control %s --http %s --credentials secrets/hosts/db1.example"
	output, err := s.command(start, own, own, s.address()).CombinedOutput()
	if err == nil || localtest.Contains(string(output), "other nodes would refuse this one") != nil {
		t.Errorf("the node ended with %v: %s", err, output)
	}
}
