package trial

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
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
		p.requireSweptAfter(arrive)
	}, sweptSoon)
}

func TestADeleteWaitsForTheUploadOfALeaderThatDied(t *testing.T) {
	inPoster(t, 30*time.Second, posterURL, func(p *poster) {
		p.eraseDuringUpload(func(func() error) bool {
			p.Sleep(time.Hour)
			return false
		}).machine.CutPower()
		p.Sleep(50 * time.Second) // nearly a grace period
		p.requirePurging("may yet arrive")
		p.awaitPurged(func() { p.Sleep(time.Second) })
	}, sweptSoon)
}

// requireSweptAfter lets an upload arrive once the last delete is done, and requires it to go again at once.
func (p *poster) requireSweptAfter(arrive func() error) {
	p.awaitPurged(func() { p.Sleep(time.Second) })
	p.must(arrive())
	p.require(len(p.search()) > 0, "the late upload has no erased value")
	p.Sleep(10 * time.Second)
	p.awaitPurged(nil)
}
