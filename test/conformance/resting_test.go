package conformance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// Reading a replica rouses it, so these tests read one only when all else has been checked.

// minGroups is how many groups a cluster has at least. Each has one replica that rests.
const minGroups = 6

var restingGauge = regexp.MustCompile(`(?m)^wattshed_replicas_resting (\d+)$`)

// trio forms one partition on three stores, and waits until each group has a resting replica. The stores come
// in the order of the partition's leader, its standby and the one that rests. The router is also all of control.
func (s *site) trio(settings string) (router *node, stores []*node) {
	nodes := s.nodes("control,router", "store", "store", "store")
	router, stores = nodes[0], nodes[1:]
	s.run("init --url http://%s --stores 3 --autopilot=false %s", router.http, settings)
	router.await("/v1/status", `{"settled":true}`)
	localtest.Eventually(s, func() error {
		var resting int
		for _, n := range stores {
			count, _ := strconv.Atoi(restingGauge.FindStringSubmatch(n.get("/metrics").text)[1])
			resting += count
		}
		if resting < minGroups {
			return fmt.Errorf("only %d replicas rest", resting)
		}
		return nil
	})
	leader := router.get("/v1/partitions").list("partitions")[0]["leader"]
	first := slices.IndexFunc(stores, func(n *node) bool { return n.name == leader })
	return router, slices.Concat(stores[first:], stores[:first])
}

func TestAStoreWhoseReplicasRestCountsThePointsAndShowsThem(t *testing.T) {
	router, stores := newSite(t).trio("")
	now := thisSecond()
	router.write("r,meter=a load=1.5,voltage=230.1 %d\nr,meter=a load=2.25 %d", now, now+1).is(204, "")
	router.write("r,meter=a load=2.25 %d", now+1).is(204, "")
	const store = `{"state":"up","points_applied":2}`
	status := fmt.Sprintf(`{"settled":true,"nodes":[{"state":"up"},%[1]s,%[1]s,%[1]s]}`, store)
	router.await("/v1/status", "%s", status)
	for _, n := range stores {
		n.get("/ready").is(200, "")
		n.get("/v1/replicas/1/readings").is(200, rawRows)
	}
	// The replay must not count the first two again.
	router.write("r,meter=b load=1 %d", now).is(204, "")
	router.await("/v1/status", `{"settled":true,"nodes":[{},%[1]s,%[1]s,%[1]s]}`, `{"state":"up","points_applied":3}`)
}

func TestRecoverKeepsAllThatARestingSurvivorLogged(t *testing.T) {
	s := newSite(t)
	router, stores := s.trio("")
	now := thisSecond()
	router.write("r,meter=a load=1.5,voltage=230.1 %d\nr,meter=a load=2.25 %d", now, now+1).is(204, "")
	router.await("/v1/status", `{"nodes":[{},%[1]s,%[1]s,%[1]s]}`, `{"points_applied":2}`)
	group := router.get("/v1/partitions").list("partitions")[0]["group"]
	for _, n := range stores[:2] {
		n.kill()
	}
	for _, n := range stores[:2] {
		localtest.Must(t, os.RemoveAll(filepath.Join(s.dir, n.name)))
		n.boot()
	}
	localtest.Eventually(t, func() error {
		if output, err := s.command("recover --url http://%s --group %v", router.http, group).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	router.await("/v1/readings?meter=a&precision=ns&from=0&to=4000000000000000000", rawRows)
	for _, n := range stores {
		n.await("/v1/replicas/1/readings", rawRows)
	}
}

// On a quiet disk the resting replica takes 103 of its 130 ticks. Sealing, uploading and copying are a chain of syncs,
// which other clusters on the same disk can stretch beyond that.
func TestColdDataLeavesTheDisksOfRestingReplicasOnTime(t *testing.T) {
	s := newLoneSite(t)
	router, _ := s.trio(shortAges() + s.coldStore())
	var written []int64
	for end := time.Now().Add(ticks(220)); time.Now().Before(end); time.Sleep(ticks(1)) {
		now := time.Now().UnixNano()
		if router.write("r,meter=a load=1 %d", now).status == http.StatusNoContent {
			written = append(written, now)
		}
		blocks, _ := filepath.Glob(filepath.Join(s.dir, "n*/groups/*/block-*"))
		for _, block := range blocks {
			var from, to int64
			_, _ = fmt.Sscanf(filepath.Base(block), "block-%d-%d", &from, &to)
			if i, _ := slices.BinarySearch(written, from); i < len(written) && written[i] < min(to, now-int64(ticks(130))) {
				t.Fatalf("%s holds a point that is %v old", block, time.Duration(now-written[i]))
			}
		}
	}
	if rows := router.readAll("meter=a").list("rows"); len(rows) == 0 || rows[0]["end"] == nil {
		t.Errorf("nothing has gone cold: %v", rows)
	}
}
