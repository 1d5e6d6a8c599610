package api

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

const (
	// importsAtOnce bounds the tables that a node sorts at a time, and so their memory.
	importsAtOnce = 4
	// listingsAtOnce bounds the pages of labels that a node holds for its clients. The largest takes about 40 MB.
	listingsAtOnce = 8
	// A table's lines have at most maxLabelLine bytes, and its sender may pause for labelPause.
	maxLabelLine, labelPause = 64 << 10, time.Minute
)

// LabelRoutes import labels and exchanges, and read them back.
func LabelRoutes(agent *member.Agent) []Route {
	turns := sched.NewSemaphore(sched.Real{}, importsAtOnce)
	lister := func(list func(*member.Agent, *readForm) (any, error)) http.HandlerFunc {
		return inTurns(listingsAtOnce, answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
			if _, err := formed(agent.View()); err != nil {
				return nil, err
			}
			return list(agent, &readForm{ctx: r.Context(), values: r.URL.Query()})
		}))
	}
	return []Route{
		{"POST /v1/labels", auth.Edit, labelsTable.serve(agent, turns)}, {"GET /v1/labels", auth.Read, lister(listLabels)},
		{"POST /v1/exchanges", auth.Edit, exchangesTable.serve(agent, turns)}, {"GET /v1/exchanges", auth.Read, lister(listExchanges)},
	}
}

var labelsTable = tableKind{"labels", "meter,from,feeder,region", beginLabels}

func beginLabels(agent *member.Agent, token string, names []string, p precision) (*tableImport, error) {
	header, err := labels.ParseHeader(names)
	if err != nil {
		return nil, err
	}
	var row []string
	var from int64
	job := &tableImport{Import: labelling.NewImport(agent, rand.Uint64(), token, &header), meter: header.Meter}
	job.add = func() error { return job.Add(row, from) }
	job.read = func(cells []string) error {
		err := header.Check(cells)
		if row, from = cells, 0; err == nil && header.From >= 0 && cells[header.From] != "" {
			from, err = p.parseTime("from", cells[header.From])
		}
		return err
	}
	return job, nil
}

func commitLabels(agent *member.Agent, sender member.Sender, job *labelling.Import, replace bool) (result labelling.Result, _ error) {
	renew := func(stale cluster.Ticket) (cluster.Ticket, error) { return labelTicket(agent, stale) }
	err := sender.Give(agent.Runtime, renew, func(ticket cluster.Ticket) (err error) {
		if ticket.ID != 0 && (ticket.Labels == 0 || ticket.Cluster != agent.View().Cluster) {
			return rpc.Errorf(rpc.Conflict, "the ticket is not for this cluster's labels; take one with for=labels")
		}
		job.Version = ticket.Labels
		result, err = job.Commit(replace)
		return err
	})
	return result, err
}

// labelRow is a meter's labels from a time on. That is left out if they have always held.
type labelRow struct {
	Meter  string            `json:"meter"`
	From   json.RawMessage   `json:"from,omitempty"`
	Labels map[string]string `json:"labels"`
}

func listLabels(agent *member.Agent, f *readForm) (any, error) {
	sel, limit := f.tablePage()
	if f.err != nil {
		return nil, f.err
	}
	chosen := f.chosenLabels()
	if len(chosen) > 0 && agent.View().Format < cluster.FormatAccess { // An older leader would list every meter.
		return nil, rpc.Errorf(rpc.Unavailable, "a listing by label needs cluster format %d; ask again once every node is upgraded", cluster.FormatAccess)
	}
	listing, err := labelling.ListOwn(agent, query.AccessOf(f.ctx), sel, limit, chosen...)
	answer := struct {
		Rows     []labelRow `json:"rows"`
		Names    []string   `json:"names"`
		Version  uint64     `json:"version"`
		Next     string     `json:"next,omitempty"`
		Complete bool       `json:"complete"`
	}{Rows: []labelRow{}, Names: append([]string{}, listing.Columns()...), Version: listing.Number, Complete: true}
	for _, row := range listing.Rows {
		shown := labelRow{Meter: row.Meter, Labels: map[string]string{}}
		if row.From > 0 {
			shown.From = f.precision.appendTime(nil, row.From)
		}
		for i, value := range row.Values {
			shown.Labels[answer.Names[i]] = value
		}
		if answer.Rows = append(answer.Rows, shown); listing.More {
			answer.Next = row.Meter
		}
	}
	return answer, err
}
