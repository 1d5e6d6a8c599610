package trial

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// eraseDuringUpload imports a secret reading of cold time. It deletes that as soon as the upload of its summary has reached a gateway.
func (p *poster) eraseDuringUpload(gateway func(put func() error) (kept bool)) (uploader *host) {
	at, reached := point.AlignDown(p.stamp(5*time.Minute), int64(time.Second)), false
	p.cold.Gateway = func(name string, put func() error) bool {
		if reached || !strings.Contains(name, ".sum") {
			return false
		}
		reached = true
		return gateway(put)
	}
	piece := importer.PieceID{Edit: p.beginImport()}
	p.run("importing", func(h *host) error {
		_, err := h.importer.StageLines(piece, fmt.Appendf(nil, "r,meter=%s load=%d %d\n", secretMeter, int(secretLoad), at), time.Nanosecond)
		for err == nil && !reached {
			_, err = h.importer.Commit(piece, 1, false)
		}
		return err
	})
	p.run("ending the import", func(h *host) error { return h.node.Edits.Finish(piece.Edit) })
	p.erase(secretMeter, 0, at+int64(time.Second))
	agent := p.hosts[0].node.Agent
	addr := agent.LeaderAddr(agent.View().Timeline.Place([]byte(secretMeter), at).Group)
	return p.where(func(h *host) bool { return h.Addr == addr })[0]
}

func TestADeleteWaitsForAnUploadThatBeganBeforeIt(t *testing.T) {
	const held = 5 * time.Minute
	for _, deposed := range []bool{false, true} {
		t.Run(fmt.Sprint("deposed ", deposed), func(t *testing.T) {
			inPoster(t, 30*time.Second, posterURL, func(p *poster) {
				uploader := p.eraseDuringUpload(func(func() error) bool {
					p.Sleep(held)
					return false
				})
				if deposed {
					uploader.process.Pause()
					p.Sleep(5 * time.Second)
					uploader.process.Resume()
				}
				p.Sleep(held - 20*time.Second)
				p.requirePurging("")
				p.awaitPurged(func() { p.Sleep(time.Second) })
			}, sweptSoon)
		})
	}
}

func TestAnUploadThatGotNoAnswerLeavesNoErasedValue(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		var arrive func() error
		p.eraseDuringUpload(func(put func() error) bool {
			arrive = put
			return true
		})
		p.requireRefused(arrive)
		p.requireFlag()
		p.requireRefusedOnceExpired(arrive)
	}, expiredSoon)
}

func TestTheUploadOfALeaderThatDiedLeavesNoErasedValue(t *testing.T) {
	for _, arrived := range []bool{false, true} {
		t.Run(fmt.Sprint("arrived once ", arrived), func(t *testing.T) {
			inPoster(t, 30*time.Second, posterURL, func(p *poster) {
				var arrive func() error
				p.eraseDuringUpload(func(put func() error) bool {
					if arrive = put; arrived {
						p.must(put())
					}
					p.Sleep(time.Hour)
					return false
				}).machine.CutPower()
				p.requireRefused(arrive)
				p.requireFlag()
			}, expiredSoon)
		})
	}
}

// expiredSoon has the secret reading expire about 5 minutes after its import.
func expiredSoon(s *cluster.Settings) { s.ColdRetention = 10 * time.Minute }

// requireRefused lets an upload arrive as soon as the last delete is done, and again after more sweeps.
func (p *poster) requireRefused(arrive func() error) {
	p.awaitPurged(func() { p.Sleep(time.Second) })
	for _, later := range []time.Duration{0, time.Minute} {
		p.Sleep(later)
		err := arrive()
		p.require(errors.Is(err, bucket.ErrExists) && len(p.search()) == 0, "the late upload got %v, and erased values are in %v", err, p.search())
	}
}

// requireFlag fails unless some summary's name stays taken for good, and not only while a signature lasts.
func (p *poster) requireFlag() {
	found := p.cold.Objects.List("", func(name string, _ int64) error {
		if strings.HasSuffix(name, ".sum.000000.late") {
			return objstore.ErrFound
		}
		return nil
	})
	p.require(found != nil, "no name has a flag")
}

// requireRefusedOnceExpired lets an upload arrive after its time has expired, while a service would still take it.
func (p *poster) requireRefusedOnceExpired(arrive func() error) {
	p.Sleep(10 * time.Minute)
	err := arrive()
	p.require(errors.Is(err, bucket.ErrExists) && len(p.search()) == 0, "after its expiry the upload got %v, and erased values are in %v", err, p.search())
}

func TestAnAnsweredUploadThatComesAgainLeavesNoErasedValue(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		var again func() error
		p.eraseDuringUpload(func(put func() error) bool {
			again = put
			return false
		})
		p.requireRefused(again)
		p.requireRefusedOnceExpired(again)
	}, expiredSoon)
}
