package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

var exchangesTable = tableKind{"exchanges", strings.Join(labels.ExchangeColumns, ","), beginExchanges}

// needFacts fails while some of the cluster's programs could not read exchanges or facts.
func needFacts(agent *member.Agent) error {
	if agent.View().Format < cluster.FormatFacts {
		return rpc.Errorf(rpc.Unavailable, "exchanges, _rate and _interval need cluster format %d; ask again once every node is upgraded", cluster.FormatFacts)
	}
	return nil
}

func beginExchanges(agent *member.Agent, token string, names []string, p precision) (*tableImport, error) {
	h, err := labels.ParseExchangeHeader(names)
	if err != nil {
		return nil, err
	}
	var row labels.Exchange
	job, settings := &tableImport{Import: labelling.NewExchangeImport(agent, rand.Uint64(), token), meter: h.Meter}, &agent.View().Settings
	job.add = func() error { return job.AddExchange(row) }
	job.read = func(cells []string) (err error) {
		if row, err = labels.ParseExchange(cells[h.Meter], cells[h.Field], cells[h.Final], cells[h.Initial]); err != nil {
			return err
		}
		if row.At, err = p.parseTime("at", cells[h.At]); err == nil && row.At < 0 {
			err = errors.New("at is before 1970")
		}
		return cmp.Or(err, checkExchangedField(settings, row))
	}
	return job, nil
}

// checkExchangedField refuses an exchange that could count for nothing. Its field may still be without a kind.
func checkExchangedField(settings *cluster.Settings, e labels.Exchange) error {
	switch kind, declared := settings.FieldKinds[e.Field]; {
	case !slices.Contains(settings.Fields, e.Field):
		return fmt.Errorf("there is no field %q; the fields are %s", e.Field, strings.Join(settings.Fields, ", "))
	case declared && !kind.Quantity.IsTotal() && !e.Withdrawn:
		return fmt.Errorf("the field %s has the kind %v, and only a register, a net or a counter has exchanges", e.Field, kind)
	}
	return nil
}

type exchangeRow struct {
	Meter   string          `json:"meter"`
	Field   string          `json:"field"`
	At      json.RawMessage `json:"at"`
	Final   json.Number     `json:"final"`
	Initial json.Number     `json:"initial"`
}

func listExchanges(agent *member.Agent, f *readForm) (any, error) {
	sel, limit := f.tablePage()
	if f.err != nil {
		return nil, f.err
	}
	listing, err := labelling.ListOwnExchanges(agent, query.AccessOf(f.ctx), sel, limit)
	answer := struct {
		Rows     []exchangeRow `json:"rows"`
		Version  uint64        `json:"version"`
		Next     string        `json:"next,omitempty"`
		Complete bool          `json:"complete"`
	}{Rows: []exchangeRow{}, Version: listing.Number, Complete: true}
	for _, row := range listing.Rows {
		field, final, initial := labels.ExchangeCells(row.Values)
		answer.Rows = append(answer.Rows, exchangeRow{row.Meter, field, f.precision.appendTime(nil, row.From), json.Number(final), json.Number(initial)})
		if listing.More {
			answer.Next = row.Meter
		}
	}
	return answer, err
}
