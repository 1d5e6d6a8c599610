package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// missChangeOfTags lets the router take the tag phase, and then has control withdraw that without its hearing.
func (r *rig) missChangeOfTags() {
	r.cluster.Settings().IgnoreTags = cluster.Names{"phase"}
	r.expect(r.phased(), "1", time.Second)
	r.cluster.CutOff = true
	r.cluster.Pulse()
	r.cluster.Settings().IgnoreTags = nil
}

func (r *rig) phased() string {
	return fmt.Sprintf("r,meter=a,phase=L1 load=1 %d\n", r.Now())
}

func TestARouterThatHasStoodStillAsksForTheSettingsBeforeItParses(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.missChangeOfTags()
		r.Sleep(2 * time.Second)
		r.expect(r.phased(), "0 invalid[1]", time.Second)
	})
}

func TestHeldPointsAreNotStoredByRulesThatHaveChangedSince(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.missChangeOfTags()
		for end := r.Elapsed() + 2*r.cluster.Settings().Lead; r.Elapsed() < end; r.Sleep(restBeforeAsking / 2) {
			r.write("")
		}
		r.expect(r.phased(), "0 scheme_unsure[1]", time.Second)
	})
}

func TestPledgesFromBeforeAPauseDoNotShowThatControlIsStillAway(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.missChangeOfTags()
		r.cluster.ControlDown = true
		r.Sleep(2 * time.Second)
		r.write("")
		r.cluster.Pledge(1, 2, 3)
		r.Sleep(2 * time.Second)
		r.cluster.ControlDown, r.cluster.ControlDelay = false, confirmPatience/2
		r.expect(r.phased(), "0 invalid[1]", time.Second)
	})
}

func TestARouterThatHasMissedANewFieldDoesNotRefuseItForGood(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		body := fmt.Sprintf("r,meter=a load=1 %d\nr,meter=b current=1 %[1]d\n", r.Now())
		r.expect(body, "1 invalid[2]", time.Second)
		r.Sleep(confirmedFor)
		r.cluster.CutOff = true
		r.cluster.Pulse()
		r.cluster.Settings().Fields = append(r.cluster.Settings().Fields, "current")
		body = strings.ReplaceAll(body, "meter=", "meter=new")
		r.expect(body, "1 scheme_unsure[2]", time.Second)
		r.expect(body, "2", time.Second)
	})
}
