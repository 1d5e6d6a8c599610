package scenarios_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// slowWriter passes on bytesPerSecond.
type slowWriter struct {
	io.Writer
	bytesPerSecond int
}

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(w.bytesPerSecond))
	return w.Writer.Write(data)
}

// slowLink returns an address at which each connection to target is slow, both ways.
func slowLink(t *testing.T, target string, bytesPerSecond int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(slowWriter{to, bytesPerSecond}, from)
		_ = to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", target); err == nil {
				go pass(near, far)
				go pass(far, near)
			} else {
				_ = near.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// splitAndMerge cuts the only partition at many long ids, and joins it again.
func (r *rig) splitAndMerge(whole client.PartitionID, cuts int) (next client.PartitionID, err error) {
	split, merge := client.Change{Split: whole}, client.Change{Merge: []client.PartitionID{whole + 1}}
	for i := range cuts {
		split.At = append(split.At, fmt.Sprintf("%05d%s", i, strings.Repeat("x", 120)))
		merge.Merge = append(merge.Merge, whole+client.PartitionID(i+2))
	}
	if _, err = r.api.Change(r.Context(), "", split); err == nil {
		_, err = r.api.Change(r.Context(), "", merge)
	}
	return whole + client.PartitionID(cuts+2), err
}

func TestALongTimelineReachesARouterOverASlowLink(t *testing.T) {
	links, mu := map[string]string{}, new(sync.Mutex)
	r := start(t, local.Config{Stores: 1, Routers: 2, Advertise: func(spec local.Spec) string {
		mu.Lock()
		defer mu.Unlock()
		if links[spec.Name] == "" {
			links[spec.Name] = slowLink(t, spec.Listen, 2<<20)
		}
		return links[spec.Name]
	}})
	// The first line names the measurement through control, which is no part of what is tested over the busy link.
	r.write(spread(time.Now()))
	r.kill("r2")
	r.api = r.api.Node(r.Process("s1").HTTP)
	for whole, round := client.PartitionID(1), 0; round < 2; round++ {
		var err error
		whole, err = r.splitAndMerge(whole, 8000) // over a second of the link each
		r.must(err)
	}
	r.rejoin("r2")
	// A router whose saved horizon still holds is ready before the timeline has come. From then on, no retry is allowed.
	r.api = r.via("r2")
	localtest.Eventually(t, func() error {
		line, err := r.api.Schemes(t.Context(), time.Time{}, time.Time{})
		if err == nil && len(line.Schemes) < 5 {
			err = fmt.Errorf("r2 has %d of the 5 schemes", len(line.Schemes))
		}
		return err
	})
	r.write(spread(time.Now()))
	r.checkReadings()
}
