package control

import (
	"cmp"
	"maps"
	"reflect"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func (l *leader) changeSettings(ticket cluster.Ticket, req cluster.ConfigureRequest) error {
	err := l.obey(ticket, keepsake(req.To), func(d *draft) error {
		allowed, req, settings := d.view.Settings, req, req.To
		if !req.ChoosesSeries && reflect.DeepEqual(req.From.Series, settings.Series) {
			// The request leaves the series rules alone, so names that routers have reported
			// since it was made must not make it conflict.
			req.From.Series, settings.Series = allowed.Series, allowed.Series
		}
		if reflect.DeepEqual(allowed, settings) {
			return nil
		}
		// Writing back an outdated retention could shorten it, which no one has agreed to.
		if !reflect.DeepEqual(allowed, req.From) {
			return rpc.Errorf(rpc.Conflict, "another request has just changed the settings; look at them, and ask again")
		}
		allowed.HotRetention, allowed.ColdRetention, allowed.Autopilot = settings.HotRetention, settings.ColdRetention, settings.Autopilot
		allowed.Series, allowed.ColdURL = settings.Series, cmp.Or(settings.ColdURL, allowed.ColdURL)
		allowed.Lead, allowed.MaxFuture, allowed.MaxAge, allowed.Fields = settings.Lead, settings.MaxFuture, settings.MaxAge, settings.Fields
		allowed.FieldKinds, allowed.FirstKinds, allowed.MinFront = settings.FieldKinds, settings.FirstKinds, settings.MinFront
		if !reflect.DeepEqual(allowed, settings) {
			return rpc.Errorf(rpc.Invalid, "only lead, max-future, max-age, hot-retention, cold-retention, cold-url, autopilot, min-front, fields, field kinds, ignore-tags, field-tags and measurements can change on a running cluster")
		}
		if err := checkFormat(d.view, &settings); err != nil {
			return err
		}
		if len(settings.Fields) > len(req.From.Fields) || !maps.Equal(settings.FieldKinds, req.From.FieldKinds) {
			if err := checkOrdersKnown(d.view); err != nil {
				return err
			}
		}
		if settings.Shortens(&d.view.Settings) {
			if err := l.checkNoBackup(d.view); err != nil {
				return err
			}
		}
		d.revise()
		d.Settings = &settings
		d.changeEdits(cluster.Edits{Records: d.moveBucket(req.BucketNonce)})
		return nil
	})
	if repeats := reflect.DeepEqual(req.From, req.To); err == nil && (repeats || needsRecord(&req.From, &req.To)) {
		err = l.awaitConfirmation()
	}
	return err
}

// checkFormat refuses settings that some of the cluster's programs would misread or drop.
func checkFormat(view *cluster.View, settings *cluster.Settings) error {
	if settings.MinFront != 0 && view.Format < cluster.FormatFront {
		return rpc.Errorf(rpc.Unavailable, "min-front needs cluster format %d; ask again once every node is upgraded", cluster.FormatFront)
	}
	if settings.NeedsFormatSteps() && view.Format < cluster.FormatSteps {
		return rpc.Errorf(rpc.Unavailable, "the kinds energy, energy_end, net and counter, and a change of kind, need cluster format %d; "+
			"ask again once every node is upgraded", cluster.FormatSteps)
	}
	return nil
}

// claimWait is how long a claim waits for the one before it.
const claimWait = 2 * time.Second

// learn records the names that a router has seen. If two routers offer a first
// measurement name, the one that commits first wins.
func (l *leader) learn(seen cluster.Sighting) (none, error) {
	if seen.Claim != "" {
		// Each of a new cluster's first requests makes a claim, and the stores need be asked only once.
		if !l.claiming.Acquire(1, claimWait) {
			return none{}, rpc.Errorf(rpc.Unavailable, "another claim to the first measurement is being settled")
		}
		defer l.claiming.Release(1)
	}
	if seen.Claim != "" && l.view().Settings.Unclaimed() {
		// A router that is cut off from control may have stored points under a name already.
		agreed, err := l.agent.SettleClaim(seen.Claim)
		if err != nil {
			return none{}, err
		}
		seen.Claim = agreed
	}
	return none{}, l.amend(func(d *draft) error {
		settings := d.view.Settings
		settings.Series = settings.Learn(seen)
		if !reflect.DeepEqual(settings, d.view.Settings) {
			d.revise()
			d.Settings = &settings
		}
		return nil
	})
}
