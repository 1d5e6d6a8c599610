package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Health is the overall state of a cluster, which every interface shows. A higher value is worse.
type Health int

// The judgements.
const (
	OK       Health = iota // all is served, at full redundancy
	Degraded               // all is served, but with less redundancy or with work that is stuck
	Failing                // some data cannot be written or read
)

func (h Health) String() string { return [...]string{"ok", "degraded", "failing"}[h] }

// WitnessFailing is the kind of problem by which a node tells control that it cannot be a witness.
const WitnessFailing = "witness_failing"

// DiskFailing is the kind of problem by which a node tells control that it cannot read a replica.
const DiskFailing = "disk_failing"

// Kinds says what each kind of Problem does to the cluster's health. docs/troubleshooting.md has their cures.
var Kinds = map[string]Health{
	"group_down":          Failing,
	"awaiting_proof":      Failing,
	"unreachable":         Failing,
	"no_horizon":          Failing,
	"no_router":           Failing,
	"writes_refused":      Failing,
	"new_meters_refused":  Failing,
	"points_lost":         Failing,
	"cold_unreadable":     Failing,
	"cold_damaged":        Failing,
	"damage_waits":        Failing,
	"wrong_bucket":        Failing,
	"reclaiming":          Failing,
	"control_waits":       Degraded,
	"control_unnamed":     Degraded,
	"orders_in_doubt":     Degraded,
	"move_unrecorded":     Degraded,
	"unverified":          Degraded,
	"disputed":            Degraded,
	"forked":              Degraded,
	"log_stuck":           Degraded,
	DiskFailing:           Degraded,
	WitnessFailing:        Degraded,
	"store_cut_off":       Degraded,
	"repair_blocked":      Degraded,
	"cold_store_failing":  Degraded,
	"restoring":           Degraded,
	"bucket_rival":        Degraded,
	"versions_kept":       Degraded,
	"control_unreachable": Degraded,
	"node_down":           Degraded,
	"replicas_short":      Degraded,
	"disk_full":           Degraded,
	"too_many_meters":     Degraded,
	"work_overdue":        Degraded,
	"work_stuck":          Degraded,
	"slow_store":          Degraded,
	"time_lags":           OK,
	"clock":               Degraded,
}

// Problemf returns a Problem. Its message should say what is at risk and what to do, and blame the part that failed.
func Problemf(kind, format string, args ...any) Problem {
	return Problem{Kind: kind, Message: fmt.Sprintf(format, args...)}
}

// AwaitingProof returns the problem of groups that cannot go on without some silent nodes. effect says what that stops.
func AwaitingProof(effect string, silent []string) Problem {
	silent = slices.Compact(slices.Sorted(slices.Values(silent)))
	return Problemf("awaiting_proof", "%s, since only %s can prove that the other members hold all that was acknowledged. Start or reconnect what is silent. "+
		"If it is lost for good, run `wattshed recover --without %s`, which gives up whatever only it had.", effect, Named("node", silent), strings.Join(silent, ","))
}

// Health returns what the problem does to the cluster. A kind of a later release counts as Degraded.
func (p Problem) Health() Health {
	if health, known := Kinds[p.Kind]; known {
		return health
	}
	return Degraded
}

// HealthOf judges a cluster by the worst of its problems.
func HealthOf(problems []Problem) (worst Health) {
	for _, p := range problems {
		worst = max(worst, p.Health())
	}
	return worst
}

// maxNamed bounds the problems of one kind that are listed, and the names in one message.
const maxNamed = 5

// Ranked returns the problems with the worst first, each once, and no more than a few of a kind.
func Ranked(problems []Problem) []Problem {
	sorted := slices.Compact(slices.SortedFunc(slices.Values(problems), func(a, b Problem) int {
		return cmp.Or(cmp.Compare(b.Health(), a.Health()), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Message, b.Message))
	}))
	ranked := []Problem{}
	for len(sorted) > 0 {
		n := 1
		for n < len(sorted) && sorted[n].Kind == sorted[0].Kind {
			n++
		}
		ranked = append(ranked, sorted[:min(n, maxNamed)]...)
		if n > maxNamed {
			ranked[len(ranked)-1].Message += fmt.Sprintf(" There are %d more of this kind.", n-maxNamed)
		}
		sorted = sorted[n:]
	}
	return ranked
}

// Named spells a few of a list of nodes or groups for a message, such as "groups 2, 5".
func Named[T any](noun string, items []T) string {
	var names []string
	for _, item := range items[:min(len(items), maxNamed)] {
		names = append(names, fmt.Sprint(item))
	}
	if len(items) > 1 {
		noun += "s"
	}
	text := noun + " " + strings.Join(names, ", ")
	if len(items) > maxNamed {
		text += fmt.Sprintf(" and %d more", len(items)-maxNamed)
	}
	return text
}
