package bulkexport

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// Progress says how far an export is.
type Progress struct {
	Whole     bool  `json:"whole"`
	Parts     int   `json:"parts"`
	PartsDone int   `json:"parts_done"`
	Files     int   `json:"files"`
	Rows      int64 `json:"rows"`
	Bytes     int64 `json:"bytes"`
	// Trouble is the last failure, if nothing has been written since. The export keeps trying.
	Trouble  string   `json:"trouble,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// order is a message to a store: to write a Part if there is one, and otherwise to coordinate the Request.
type order struct {
	URL     string
	Request Request
	Part    *part
	// Token is the admin's, with which the coordinator gives its own orders.
	Token string
}

// Service is a store's share of exports.
type Service struct {
	Agent  *member.Agent
	Reader *query.Reader
	// Open returns the bucket at a URL, which it first makes if create is set.
	Open func(url string, create bool) (bucket.Bucket, error)
	// Judge gives a final code to those errors of a bucket that no retry can cure.
	Judge func(error) error

	exports jobs[Progress]
	parts   jobs[partState]
	// turns bounds the parts that are written at once. There is one more than the cores, for a part that waits for the bucket.
	turns query.Turns
}

// Serve makes the store take orders.
func (s *Service) Serve() {
	s.turns = s.Reader.NewTurns(min(s.Reader.Cores()+1, mostAtOnce))
	rpc.HandleJSON(s.Agent.Endpoint, rpc.KindExport, func(_ string, o order) (any, error) {
		if o.Part != nil {
			return s.parts.poll(o.URL+string(encode(o.Part)), func(ctx context.Context, j *job[partState]) error { return s.Judge(s.writePart(ctx, o, j)) })
		}
		return s.coordinate(o)
	})
}

// coordinate returns the progress of an export. It refuses a bad URL first, since the router logs one that is taken.
func (s *Service) coordinate(o order) (Progress, error) {
	objects, err := s.Open(o.URL, false)
	if err != nil {
		return Progress{}, err
	}
	progress, err := s.exports.poll(o.URL+o.Request.String()+o.Token, func(ctx context.Context, j *job[Progress]) error {
		return (&coordinator{s, o, j}).run(ctx)
	})
	if err != nil || !progress.Whole {
		return progress, err
	}
	// The job may be an earlier caller's, and have ended before this one emptied the URL. The next poll then begins afresh.
	if _, err := (folder{objects}).size(successName); err != nil {
		return Progress{Trouble: "looking for " + successName + ": " + err.Error()}, nil
	}
	return progress, nil
}

func (s *Service) writePart(ctx context.Context, o order, j *job[partState]) error {
	if err := s.turns.Take(ctx); err != nil {
		return err
	}
	defer s.turns.Give(ctx)
	objects, err := s.Open(o.URL, false)
	if err != nil {
		return err
	}
	return (&chain{*o.Part, folder{objects}, s.Reader, j, fileBytes}).write(ctx)
}

// Advance begins or resumes an export, and returns its progress within a few seconds. The export goes on for as long as that is repeated,
// through any node.
func Advance(agent *member.Agent, url string, r Request, token string) (progress Progress, err error) {
	const tries = 3
	err = rpc.Errorf(rpc.Unavailable, "no store is up")
	stores := rankedStores(agent.View(), url)
	for _, store := range stores[:min(tries, len(stores))] {
		progress, err = rpc.OrderJSON[Progress](agent.Endpoint, store, rpc.KindExport, advanceTimeout, order{URL: url, Request: r, Token: token}, token)
		if rpc.CodeOf(err) != rpc.Unavailable {
			break
		}
	}
	return progress, err
}

// rankedStores returns the addresses of the stores that are up, in an order that all nodes agree on for a key.
func rankedStores(view *cluster.View, key string) (stores []string) {
	for _, n := range view.Nodes {
		if n.Has(cluster.Store) && !n.Down {
			stores = append(stores, n.Addr)
		}
	}
	slices.SortFunc(stores, func(a, b string) int { return cmp.Compare(xxhash.Sum64String(key+a), xxhash.Sum64String(key+b)) })
	return stores
}
