package trial

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestAReplaceWaitsForAnotherTokensWhileThatGetsCalls(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		h := p.hosts[0]
		begin := func(token string, kind cluster.EditKind) (number uint64, err error) {
			err = p.ask(h, func() (err error) {
				number, err = h.node.Edits.Begin(cluster.EditRequest{RequestID: fmt.Sprint(p.Now()), Kind: kind, Token: token})
				return err
			})
			return number, err
		}
		takes := func(token string, kind cluster.EditKind) uint64 {
			number, err := begin(token, kind)
			p.must(err)
			return number
		}
		waits := func(token string) {
			_, err := begin(token, cluster.EditReplace)
			p.require(rpc.CodeOf(err) == rpc.Overloaded, "the replace of %s gives %v", token, err)
		}
		takes("north", cluster.EditReplace)
		waits("south")
		takes("south", cluster.EditImport)
		north := takes("north", cluster.EditReplace)
		p.Sleep(2 * time.Minute)
		p.run("going on", func(h *host) error { return h.node.Agent.As("").ContinueEdit(north) })
		p.Sleep(2 * time.Minute)
		waits("south")
		p.run("finishing", func(h *host) error { return h.node.Edits.Finish(north) })
		takes("south", cluster.EditReplace)
		waits("north")
		p.Sleep(3*time.Minute + 5*time.Second)
		takes("north", cluster.EditReplace)
	})
}
