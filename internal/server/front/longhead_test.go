package front

import (
	"bytes"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/intake"
)

func TestAHeadThatIsReadAsItsConnectionClosesKeepsNoMemory(t *testing.T) {
	s := &Server{Heads: intake.NewMemory(admit.NewBudget(sched.Real{}, "heads", usualMemory))}
	s.places.limit = 1
	c := &conn{server: s}
	c.socket = socket{fd: -1, owner: c}
	s.places.enter(c)
	lines := bytes.Repeat([]byte("X: y\r\n"), 1000)
	if c.longHead.count(c, lines); s.Heads.Granted() == 0 {
		t.Fatal("the head has no grant")
	}
	c.socket.Close()
	if c.longHead.count(c, lines); s.Heads.Granted() != 0 {
		t.Errorf("the closed connection holds %d bytes", s.Heads.Granted())
	}
}
