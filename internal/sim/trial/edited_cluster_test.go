package trial

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
	"github.com/veltra-grid/wattshed/test/editors"
)

// editedCluster implements editors.Cluster with the calls that a router makes for its HTTP interface.
type editedCluster struct {
	*trial
	via func() *host
	// blind, in a ruinous trial, points to whether no one who could be asked can know of the loss.
	blind *bool
}

// through makes a call on one router.
func through[T any](c *editedCluster, call func(*host) (T, error)) (T, error) {
	var result T
	h := c.via()
	err := c.ask(h, func() (err error) {
		result, err = call(h)
		return err
	})
	switch rpc.CodeOf(err) {
	case rpc.Invalid:
		err = errors.Join(editors.ErrRefused, err)
	case rpc.Conflict:
		err = errors.Join(editors.ErrConflict, err)
	}
	return result, err
}

func refusalsOf(result router.Result) (refused []editors.Refusal) {
	for _, r := range result.Refused {
		refusal := editors.Refusal{Reason: r.Reason.String(), Retryable: r.Reason.Retryable()}
		for line := range r.Lines.All() {
			refusal.Lines = append(refusal.Lines, int(line))
		}
		refused = append(refused, refusal)
	}
	return refused
}

func (c *editedCluster) Write(body []byte) (editors.Reply, error) {
	return through(c, func(h *host) (editors.Reply, error) {
		return editors.Reply{Refused: refusalsOf(h.router.Write(body, time.Nanosecond))}, nil
	})
}

func (c *editedCluster) WriteLimited(prefix string, body []byte) (editors.Reply, error) {
	return through(c, func(h *host) (editors.Reply, error) {
		result := h.router.Await(&router.Write{Lines: body, Unit: time.Nanosecond, Prefix: prefix, Sender: new(router.Sender)})
		return editors.Reply{Refused: refusalsOf(result)}, nil
	})
}

func (c *editedCluster) Begin(requestID string, kind editors.Kind, erased editors.Span) (editors.Edit, error) {
	return through(c, func(h *host) (editors.Edit, error) {
		request := cluster.EditRequest{RequestID: requestID, Kind: cluster.EditKind(kind), Meters: erased.Meters, From: erased.From, To: erased.To, Motive: requestID}
		if kind == editors.Replace {
			request.Restores = point.MaxEdit
		}
		number, err := h.node.Edits.Begin(request)
		edit := editors.Edit{Number: int(number), To: erased.To}
		if record := h.node.Agent.View().Edits.Find(number); record != nil {
			edit.To = record.To
		}
		return edit, err
	})
}

func (c *editedCluster) Send(edit, piece int, body []byte) (editors.Reply, error) {
	return through(c, func(h *host) (editors.Reply, error) {
		staged, err := h.importer.StageLines(importer.PieceID{Edit: uint64(edit), Piece: uint64(piece)}, body, time.Nanosecond)
		reply := editors.Reply{Staged: int(staged.Staged)}
		for _, r := range staged.Lines {
			reply.Refused = append(reply.Refused, editors.Refusal{Reason: r.Reason.String(), Retryable: r.Reason.Retryable(), Lines: r.Lines, Detail: r.Detail})
		}
		return reply, err
	})
}

func (c *editedCluster) Commit(edit, piece, staged int, last bool) (editors.Reply, error) {
	return through(c, func(h *host) (reply editors.Reply, err error) {
		committed, err := h.importer.Commit(importer.PieceID{Edit: uint64(edit), Piece: uint64(piece)}, int64(staged), last)
		if err == nil && !committed.Done {
			err = errors.New("the piece is not done yet")
		}
		for _, r := range committed.Refused {
			reply.Refused = append(reply.Refused, editors.Refusal{
				Reason: r.Reason.String(), Retryable: r.Reason.Retryable(), Meter: r.Meter, Time: r.From, End: r.To, Detail: r.Cause,
			})
		}
		return reply, err
	})
}

func (c *editedCluster) Label(meters []string, l editors.Labelling) error {
	h := c.via()
	return c.ask(h, func() error {
		header, err := labels.ParseHeader([]string{"meter", editors.Label})
		job := labelling.NewImport(h.node.Agent, h.node.Agent.Runtime.Rand(), "", &header)
		defer job.Close()
		for _, meter := range meters {
			err = errors.Join(err, job.Add([]string{meter, l.Before}, 0), job.Add([]string{meter, l.After}, l.At))
		}
		if err == nil {
			_, err = job.Commit(false)
		}
		return err
	})
}

func (c *editedCluster) isBlind() bool { return c.blind != nil && *c.blind }

func (c *editedCluster) Read(asked editors.Question) (editors.Answer, error) {
	return through(c, func(h *host) (editors.Answer, error) {
		blind, expired := c.isBlind(), c.observeCatalogs()
		if isByPrefix(asked) {
			c.counts["edits: reads with a token limited by a prefix"]++
		}
		if asked.Call == editors.Corrections || asked.Call == editors.OwnCorrections {
			whole, warned, err := askHistory(h.reader, asked)
			if blind || c.isBlind() || c.blind != nil && c.controlWasOld && warned {
				err = errMayBeWrong
			}
			return whole, err
		}
		answer, err := putQuestion(h.reader, asked)
		if err != nil {
			return editors.Answer{}, err
		}
		defer answer.Close()
		whole, err := collect(answer, asked.Call)
		// After a disaster that took control's disks back too, a group may lack an import, and say only that it is unverified.
		unverified := slices.ContainsFunc(answer.Doubts(), func(d cluster.Doubt) bool { return d.Kind == cluster.Unverified })
		if blind || c.isBlind() || c.blind != nil && c.controlWasOld && unverified {
			return whole, errMayBeWrong
		}
		if err == nil {
			whole.Retains = c.retentionOf(answer, expired)
			whole.LacksOutskirts = answer.Figures != nil && answer.Figures.LacksOutskirts
		}
		return whole, err
	})
}

var errMayBeWrong = errors.New("the answer may rightly be wrong")

// planOf returns the scan of a question. Half of those about one meter ask for all, with a token whose prefix leaves only that one.
func planOf(asked editors.Question) (context.Context, plan.Plan) {
	ctx, q := context.Background(), plan.Plan{Scan: point.Selector{From: asked.From, To: asked.To}, Terms: plan.Terms{Timeout: readTimeout}}
	switch {
	case isByPrefix(asked):
		ctx = query.WithAccess(ctx, plan.Access{Prefix: asked.Meters[0]})
	case len(asked.Meters) < editedMeters:
		q.Meters = asked.Meters
	}
	return ctx, q
}

func isByPrefix(asked editors.Question) bool {
	isByLabel := asked.Call == editors.Own || asked.Call == editors.OwnCorrections
	return len(asked.Meters) == 1 && !isByLabel && asked.From/int64(time.Millisecond)%2 == 0
}

// askHistory reads all the pages of a history, which are often small. It also reports whether any had a warning.
func askHistory(reader *query.Reader, asked editors.Question) (whole editors.Answer, warned bool, _ error) {
	ctx, q := planOf(asked)
	q.Limit = 8 << (uint64(asked.From+asked.To) % 7)
	if asked.Call == editors.OwnCorrections {
		ctx = query.WithAccess(ctx, plan.Access{Labels: []plan.Test{plan.Is(editors.Label, asked.Limit.After)}})
	}
	whole.From, whole.To = asked.From, asked.To
	for after := (trail.Position{}); ; {
		page, err := reader.History(ctx, q, after)
		if err != nil {
			return whole, warned, err
		} else if page.Close(); page.Lost != nil {
			return whole, warned, page.Lost
		}
		whole.Revisions, warned = append(whole.Revisions, revisionsOf(page.Changes)...), warned || len(page.Warnings) > 0
		if whole.RetainedFrom = max(whole.RetainedFrom, page.RetainedFrom); !page.More {
			return whole, warned, nil
		}
		after = page.Changes[len(page.Changes)-1].Position
	}
}

// revisionsOf returns the changes of the edited meters.
func revisionsOf(changes []*trail.Change) (revisions []editors.Revision) {
	summaryOf := func(f trail.Figures) (s editors.Summary) {
		if f.Count > 0 {
			s = editors.Summary{Count: int(f.Count), Min: f.Min.Float(), Max: f.Max.Float(), Sum: f.Sum.Float()}
		}
		return s
	}
	for _, c := range changes {
		if !isEdited([]byte(c.Meter)) {
			continue
		}
		r := editors.Revision{Meter: c.Meter, Time: c.Time, End: c.End, Edit: int(c.Edit), Reason: c.Reason}
		for _, f := range c.Fields {
			r.Old[f.Index-firstExtraField], r.New[f.Index-firstExtraField] = summaryOf(f.Old), summaryOf(f.New)
		}
		revisions = append(revisions, r)
	}
	return revisions
}

func putQuestion(reader *query.Reader, asked editors.Question) (*query.Answer, error) {
	ctx, q := planOf(asked)
	switch asked.Call {
	case editors.ByMeter, editors.Totals:
		return reader.Run(ctx, q.Grouped(plan.Group{Step: asked.Step, ByMeter: asked.Call == editors.ByMeter}, plan.Summary{}))
	case editors.ByLabel:
		return reader.Run(ctx, q.Grouped(plan.Group{Step: asked.Step, By: []string{editors.Label}}, plan.Summary{}))
	case editors.Own:
		return reader.Run(query.WithAccess(ctx, plan.Access{Labels: []plan.Test{plan.Is(editors.Label, asked.Limit.After)}}), q)
	case editors.Energy:
		if !reader.View().Formed() {
			return nil, errors.New("the router does not know the field yet")
		}
		grouping := plan.Group{Step: asked.Step, ByMeter: true}
		return reader.Run(ctx, querytest.EnergyQuery{Plan: q, Group: grouping, Field: firstExtraField + asked.Field, Hold: asked.Step}.Planned())
	case editors.Latest:
		return reader.Run(ctx, q.Reduced(plan.Last{}))
	case editors.Listing:
		return reader.Run(ctx, q.Reduced(plan.IDs{}))
	}
	return reader.Run(ctx, q)
}

func (c *editedCluster) Follow(from int64) (editors.Answer, []editors.Notice, error) {
	var notices []editors.Notice
	whole, err := through(c, func(h *host) (editors.Answer, error) {
		q := plan.Plan{Scan: point.Selector{From: from, To: math.MaxInt64}, Terms: plan.Terms{Timeout: readTimeout}}
		answer, err := h.reader.Run(context.Background(), q.Reduced(plan.Changes{UpToFinal: true}))
		if err != nil {
			return editors.Answer{}, err
		}
		defer answer.Close()
		for n := range answer.Reread() {
			notices = append(notices, editors.Notice{Start: n.Start, End: n.End, From: n.From, To: n.To})
		}
		return collect(answer, editors.Readings)
	})
	if _, cold := errors.AsType[*query.ColdError](err); cold {
		err = errors.Join(editors.ErrRefused, err)
	}
	return whole, notices, err
}

func collect(answer *query.Answer, call editors.Call) (editors.Answer, error) {
	var all []editors.Row
	for {
		rows, err := answer.Next()
		if rows == nil {
			return editors.Answer{Rows: all, From: answer.From, To: answer.To, RetainedFrom: answer.RetainedFrom}, err
		}
		for i, at := range rows.Times {
			switch {
			case call == editors.ByLabel:
				row := editedRow(rows, i)
				row.Meter, row.Label = "", strings.TrimSuffix(row.Meter, "\x00")
				all = append(all, row)
			case len(rows.Meter) > 0 && !isEdited(rows.Meter):
			case call == editors.Energy: // Its figures are the meters, the value, its two parts and whether it is estimated.
				energy, estimated := rows.Values[1][i].Float(), rows.Values[4][i] != point.Zero
				all = append(all, editors.Row{Meter: string(rows.Meter), Time: at, Energy: energy, Estimated: estimated})
			default:
				all = append(all, editedRow(rows, i))
			}
		}
	}
}

func editedRow(rows *query.Rows, i int) editors.Row {
	row := editors.Row{Meter: string(rows.Meter), Time: rows.Times[i], Count: 1}
	for field := range row.Fields {
		switch column := firstExtraField + field; {
		case column >= len(rows.Values)+len(rows.Fields): // A listing has no fields.
		case rows.Raw() && rows.Values[column][i] != point.Missing:
			row.Fields[field] = editors.One(rows.Values[column][i].Float())
		case !rows.Raw() && rows.Fields[column].Counts[i] > 0:
			f := &rows.Fields[column]
			row.Count = int(rows.Counts[i])
			row.Fields[field] = editors.Summary{Count: int(f.Counts[i]), Min: f.Min[i].Float(), Max: f.Max[i].Float(), Sum: f.Sum[i].Float()}
		}
	}
	return row
}
