package scenarios_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// recoverAll recovers the six groups, once all have lost their majority.
func (r *rig) recoverAll() {
	r.Helper()
	localtest.Eventually(r.T, func() error {
		plan, err := r.plan("--dry-run")
		var groups []string
		for _, loss := range plan.Losses {
			groups = append(groups, fmt.Sprint(loss.Group))
		}
		if len(groups) < 6 {
			return errors.Join(err, errors.New("some groups still have a majority"))
		}
		_, err = r.plan("--group", strings.Join(groups, ","))
		return err
	})
}

// The survivor stops within a block's time, so its own last block overlaps one that the bucket has. No router remembers the rest.
func TestAStaleSurvivorTakesBackAllThatTheBucketHasAndNoReadHidesTheWait(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3, Controls: 1}, "--lead=500ms", "--late-window=6s", "--cold-url="+own.url)
	r.writeFor(r.api, 2*time.Second+time.Until(time.Now().Truncate(2*time.Second).Add(3*time.Second)))
	r.Process("s3").Kill()
	r.writeFor(r.api, 2*time.Second)
	r.awaitMirrored(own.url, time.Now())
	r.wipe("s1", "s2")
	r.Process("r1").Kill()
	own.hung.Lock()
	answer := sync.OnceFunc(own.hung.Unlock)
	defer answer()
	r.restart("s1", "s2", "s3", "r1")
	r.recoverAll()
	r.awaitProblem("reclaiming", true)
	r.awaitStates("up")
	_, _, _ = r.survey(time.Now().Add(-time.Hour), time.Now()) // It may be refused, and fails the test if it hides a point.
	answer()
	r.awaitSurvey(func(missing int, _ []lostSpan) bool { return missing == 0 })
	r.awaitProblem("reclaiming", false)
}
