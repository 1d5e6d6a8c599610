package main

import (
	"regexp"
	"slices"

	"github.com/google/pprof/profile"
)

// stage is one row of the table.
type stage struct {
	name string
	// floor is the least nanoseconds a point that this hardware could need, over all replicas. journal/steady-state.md counts them.
	floor float64
	// late stages are taken from the second run.
	late bool
	// A sample belongs to the stage of the highest rank that has a function in its stack.
	rank      int
	functions *regexp.Regexp
}

const (
	routerStage = "Router"
	uploadStage = "Uploads and the cold store"
	// queryStage costs by the query, so its share of a point depends on the rate of points.
	queryStage = "Queries"
	otherStage = "Runtime, control and other"
)

var stages = []stage{
	{routerStage, 77, false, 0, nil},
	{"Leader's check and numbers", 15, false, 2, regexp.MustCompile(`store\.\(\*Store\)\.serveWrite`)},
	{"Raft and the log", 20, false, 1, regexp.MustCompile(`/consensus\.|/wal\.|store\.\(\*gatherer\)`)},
	{"Network between nodes", 25, true, 0, regexp.MustCompile(`/tcp\.`)},
	{"Apply, twice", 20, false, 3, regexp.MustCompile(`store\.\(\*machine\)\.Apply`)},
	{"Flush and checkpoint", 10, false, 3, regexp.MustCompile(`checkpointer\)\.save|window\.\(\*Window\)\.(Freeze|Maintain)`)},
	{"Seal, with layers", 25, true, 4, regexp.MustCompile(`sealed\.\(\*Shelf\)\.Seal`)},
	{"Merges of blocks", 18, true, 4, regexp.MustCompile(`sealed\.\(\*Shelf\)\.Merge`)},
	{"Copies: reading and writing", 15, true, 6, regexp.MustCompile(`/transfer\.`)},
	{uploadStage, 6, true, 6, regexp.MustCompile(`/bucket\.|Keeper\)\.mirror|net/http\.\(\*persistConn\)`)},
	{"Summaries and their merges", 12, true, 4, regexp.MustCompile(`storage/cold\.`)},
	{"Scrubs", 5, false, 5, regexp.MustCompile(`scrubLoop`)},
	{queryStage, 75, true, 7, regexp.MustCompile(`role/query|store\.\(\*Store\)\.(admit|read)Page|api\.ReadRoutes`)},
	{otherStage, 24, false, 0, nil},
}

var (
	// perFile is the work that a file costs whatever its size.
	perFile = regexp.MustCompile(`disk\.OS\.(Create|Rename|SyncDir)$|SealedWriter\)\.Seal$|sweeper\)\.deleteDead`)
	// A router lends a connection to net/http for anything but a write.
	routedQuery = regexp.MustCompile(`net/http\.\(\*conn\)\.serve$|role/query`)
)

func stageOf(s *profile.Sample) string {
	switch role := s.Label[roleLabel][0]; {
	case role == "cold-store":
		return uploadStage
	case role == "router" && calls(s, routedQuery):
		return queryStage
	case role == "router":
		return routerStage
	}
	found := stage{name: otherStage, rank: -1}
	for _, st := range stages {
		if st.rank > found.rank && st.functions != nil && calls(s, st.functions) {
			found = st
		}
	}
	return found.name
}

// calls reports whether a sample's stack has any of some functions.
func calls(s *profile.Sample, functions *regexp.Regexp) bool {
	return slices.ContainsFunc(s.Location, func(l *profile.Location) bool {
		return slices.ContainsFunc(l.Line, func(line profile.Line) bool { return functions.MatchString(line.Function.Name) })
	})
}
