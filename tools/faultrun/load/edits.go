package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/test/editors"
	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	editedMeters = 6
	// purgeLimit allows for a merged block to go cold under the longest hot retention that a fault sets, and then for a checkpoint
	// of a resting replica.
	purgeLimit = 12 * time.Minute
)

// editedCluster implements editors.Cluster and editors.Clock. Each call goes to any router.
type editedCluster struct{ *Clients }

// stem begins the ids of the edited meters and of all the others.
func (c *Clients) stem() string { return c.record.Prefix[:len(c.record.Prefix)-1] }

func (c *Clients) editedPrefix() string { return c.stem() + "-edited/" }

func (c *Clients) editedMeter(meter int) string { return fmt.Sprint(c.editedPrefix(), meter) }

// startEditing starts the clients of the edited meters, and returns the step that ends their work once the faults are over.
func (c *Clients) startEditing(start func(every time.Duration, step func(*rand.Rand))) (finish func(deadline time.Time)) {
	var meters []string
	for meter := range editedMeters {
		meters = append(meters, c.editedMeter(meter))
	}
	s := c.Settings
	clients := editors.New(editedCluster{c}, editedCluster{c}, editors.Settings{
		LateWindow: s.LateWindow, MaxAge: s.MaxAge, HotRetention: s.HotRetention, ColdBucket: s.ColdBucket, ColdRetention: s.ColdRetention,
		Slack: record.ClockSlack, Ruinous: c.Ruinous,
	}, meters)
	busy, follower := clients.NewEditor(meters[2:]...), clients.NewFollower()
	calls := []editors.Call{editors.Readings, editors.ByMeter, editors.Totals, editors.Latest, editors.Listing}
	if !c.Upgrading {
		calls = append(calls, editors.Energy)
	}
	if !c.Ruinous {
		calls = append(calls, editors.ByLabel)
		start(5*time.Second, clients.Relabel)
	}
	start(s.ColdBucket/4, clients.Report)
	start(time.Second, busy.EditSomething)
	start(7*time.Second, clients.NewEditor(meters[:2]...).EditSomething)
	start(time.Second, func(*rand.Rand) { _ = follower.Next() }) // It asks again.
	start(300*time.Millisecond, func(random *rand.Rand) { clients.ReadSomething(random, editors.PromQL) })
	for range 2 {
		start(200*time.Millisecond, func(random *rand.Rand) { clients.ReadSomething(random, calls...) })
	}
	last := calls
	if c.Lake != "" {
		last = slices.Concat(calls, []editors.Call{editors.Export})
		start(3*time.Second, func(random *rand.Rand) { clients.ReadSomething(random, editors.Export) })
	}
	return func(deadline time.Time) {
		random := rand.New(rand.NewPCG(c.Seed, 3))
		for _, kind := range []editors.Kind{editors.Delete, editors.Import, editors.Replace} {
			c.require(deadline, "an edit of the kind "+string(kind)+" is made", func() error { return busy.Edit(random, kind, patience) })
		}
		c.require(deadline, "every older erasure is done", editedCluster{c}.purged)
		for _, call := range last {
			c.require(deadline, "the edited meters are read as "+string(call), func() error {
				_, err := clients.Ask(editors.Question{Call: call, Span: clients.Everything()}, time.Now().UnixNano())
				return err
			})
		}
		c.Note(func(r *record.Record) { r.Edits = clients.History() })
	}
}

func (editedCluster) Now() int64 { return time.Now().UnixNano() }

func (editedCluster) Sleep(d time.Duration) { time.Sleep(d) }

// ask is call for any router. It takes an answer that refuses some lines for a success.
func (c editedCluster) ask(path, body string, answer any) error {
	call, err := c.call(c.Routers[rand.IntN(len(c.Routers))], path, body, answer)
	switch call.Status {
	case http.StatusUnprocessableEntity:
		return nil
	case http.StatusBadRequest, http.StatusGone:
		return errors.Join(editors.ErrRefused, err)
	case http.StatusConflict:
		return errors.Join(editors.ErrConflict, err)
	}
	return err
}

func (c editedCluster) Write(body []byte) (reply editors.Reply, err error) {
	err = c.ask("/api/v2/write", string(body), &reply)
	return reply, err
}

func (c editedCluster) Label(meters []string, l editors.Labelling) error {
	table := fmt.Appendf(nil, "meter,from,%s\n", editors.Label)
	for _, meter := range meters {
		table = fmt.Appendf(table, "%s,,%s\n%[1]s,%[3]s,%[4]s\n", meter, l.Before, spellTime(l.At), l.After)
	}
	return c.ask("/v1/labels", string(table), &struct{}{})
}

func spellTime(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

type listedEdit struct {
	Edit          int
	Time, To      time.Time
	State, Reason string
}

func (c editedCluster) list() ([]listedEdit, error) {
	var answer struct{ Edits []listedEdit }
	err := c.ask("/v1/edits", "", &answer)
	return answer.Edits, err
}

func (c editedCluster) purged() error {
	all, err := c.list()
	if i := slices.IndexFunc(all, func(e listedEdit) bool { return e.State == "purging" && time.Since(e.Time) > purgeLimit }); i >= 0 {
		return fmt.Errorf("edit %d is purging: %s", all[i].Edit, all[i].Reason)
	}
	return err
}

func (c editedCluster) Begin(requestID string, kind editors.Kind, erased editors.Span) (editors.Edit, error) {
	request := map[string]any{"request_id": requestID, "kind": kind}
	if kind == editors.Delete {
		request["meters"], request["from"], request["to"] = erased.Meters, time.Unix(0, erased.From), time.Unix(0, erased.To)
	}
	if kind == editors.Replace {
		request["restores"] = math.MaxInt32
	}
	var answer struct{ Edit int }
	body, _ := json.Marshal(request) // Nothing in it can fail.
	if err := c.ask("/v1/edits", string(body), &answer); err != nil || kind != editors.Delete {
		return editors.Edit{Number: answer.Edit}, err
	}
	all, err := c.list()
	if i := slices.IndexFunc(all, func(e listedEdit) bool { return e.Edit == answer.Edit }); i >= 0 {
		return editors.Edit{Number: answer.Edit, To: all[i].To.UnixNano()}, nil
	}
	return editors.Edit{}, errors.Join(err, fmt.Errorf("edit %d is not listed", answer.Edit))
}

func (c editedCluster) Send(edit, piece int, body []byte) (reply editors.Reply, err error) {
	err = c.ask(fmt.Sprintf("/v1/edits/%d/points?piece=%d", edit, piece), string(body), &reply)
	return reply, err
}

func (c editedCluster) Commit(edit, piece, staged int, last bool) (reply editors.Reply, err error) {
	var answer struct {
		Done    bool
		Refused []struct {
			Reason, Meter string
			Time, End     time.Time
		}
	}
	err = c.ask(fmt.Sprintf("/v1/edits/%d/commit", edit), fmt.Sprintf(`{"piece":%d,"staged":%d,"last":%v}`, piece, staged, last), &answer)
	if err == nil && !answer.Done {
		return reply, errors.New("the piece is not done yet")
	}
	for _, r := range answer.Refused {
		reply.Refused = append(reply.Refused, editors.Refusal{Reason: r.Reason, Meter: r.Meter, Time: r.Time.UnixNano(), End: r.End.UnixNano()})
	}
	return reply, err
}
