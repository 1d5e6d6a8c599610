package trial

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/sim"
)

// eventHandler passes a node's log on, and tells the site of each line.
type eventHandler struct {
	slog.Handler
	site    *site
	host    *host
	process *sim.Process
	group   string
}

func (eventHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }

func (e eventHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	e.Handler = e.Handler.WithAttrs(attrs)
	if attrs[0].Key == "group" {
		e.group = attrs[0].Value.String()
	}
	return e
}

func (e eventHandler) Handle(ctx context.Context, record slog.Record) error {
	if !e.process.Alive() {
		return nil
	}
	if record.Message == "leading" {
		// A rebuilt group has other members, and counts its terms apart from those that it replaces.
		var term []string
		for attr := range record.Attrs {
			term = append(term, attr.Value.String())
		}
		e.site.noteElection(e.host, e.group, strings.Join(term, "/"))
	}
	if strings.HasPrefix(record.Message, "control's state is older") {
		e.site.controlWasOld = true
	}
	if e.host.events++; e.site.onEvent != nil {
		e.site.onEvent(e.host)
	}
	return e.Handler.Handle(ctx, record)
}

// noteElection checks the rule that Raft rests on. Its breach seldom reaches a client, and then only much later.
func (s *site) noteElection(winner *host, group, term string) {
	key := [2]string{group, term}
	if earlier, ok := s.elected[key]; ok {
		s.Fail(fmt.Errorf("diverged: term %s of group %s was won by %s, and again by %s", term, group, earlier, winner.Name))
	}
	s.elected[key] = winner.Name
	if slices.Contains(s.wereResting, [2]string{winner.Name, group}) {
		s.wonAtRest++
	}
}
