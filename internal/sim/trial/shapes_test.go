package trial

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/test/editors"
)

const (
	// firstExtraField follows the three fields that the ledger gives a meaning.
	firstExtraField = temperatureField + 1
	// phaseLength is how long a passing meter reports, and how long the voltages keep their number of digits.
	phaseLength = 4 * time.Second
	longestID   = 128
	// settingsLag is how soon a change of the settings must hold on every router.
	settingsLag = 2 * time.Second
	// slowPosting is longer than a leader lets late points wait for the postings ahead of them.
	slowPosting = 300 * time.Millisecond
)

func extraName(field int) string { return fmt.Sprint("extra", field) }

// withExtras returns a list of fields, extended to a length.
func withExtras(fields []string, length int) []string {
	for fields = fields[:len(fields):len(fields)]; len(fields) < length; {
		fields = append(fields, extraName(len(fields)))
	}
	return fields
}

// chooseFields sets the fields with which the cluster is formed.
func (t *trial) chooseFields(s *cluster.Settings) {
	if t.varied {
		s.Fields = withExtras(s.Fields, pick(t.World, 3, 5, 16))
	}
	if t.editing {
		s.Fields, s.FieldKinds = withExtras(s.Fields, t.firstOwnField()), cluster.FieldKinds{}
		for field, name := range editors.Fields {
			kind, err := point.ParseFieldKind(editors.Kinds[field])
			t.check("the editors", err)
			s.FieldKinds[name] = kind
		}
	}
	t.fields = len(s.Fields)
}

// firstOwnField returns the first extra field that is not kept for the edited meters.
func (t *trial) firstOwnField() int {
	if t.editing {
		return firstExtraField + len(editors.Fields)
	}
	return firstExtraField
}

// keepAddingFields extends the cluster's fields while the faults last. Clients use new ones as soon as every router must take them.
func (t *trial) keepAddingFields() {
	for t.Sleep(t.Between(0, stormLength)); !t.calm && t.fields < point.MaxFields; t.Sleep(t.Between(0, 10*time.Second)) {
		h := pick(t.World, t.with(cluster.Router)...)
		t.settings.Fields = withExtras(t.settings.Fields, min(t.fields+pick(t.World, 1, 3, 30), point.MaxFields))
		fields := t.settings.Fields
		err := t.ask(h, func() error {
			old := h.node.Agent.View().Settings
			wider := old
			wider.Fields = fields
			return h.node.Agent.Configure(old, wider)
		})
		if err == nil {
			t.counts["additions of fields"]++
			t.Sleep(settingsLag)
			added := uint64(1)<<len(fields) - 1<<t.fields
			t.fields = len(fields)
			t.sendLateBurst(added)
		}
	}
}

// pointOf is newPoint for one of t.meters. In a varied trial meters come and go, and ids, values and fields have many shapes.
func (t *trial) pointOf(meter int, at int64) *entry {
	if !t.varied {
		return t.newPoint(t.meters[meter], at)
	}
	id, phase := t.meters[meter], int(at/int64(phaseLength)%1000)
	if t.Chance(0.3) {
		id = fmt.Sprintf("%s/%d", id, phase%9) // It returns after nine phases, by when the stores have forgotten it.
		id += strings.Repeat("x", pick(t.World, 0, 0, 9, longestID-len(id)))
	}
	if known := t.ledger.byID[identity{id, at}]; known != nil {
		return known
	}
	e := t.newPoint(id, at)
	if e == nil {
		return nil
	}
	if meter%4 == 1 {
		voltage := float64(1+t.Random.Int64N(2<<(phase*7%48))) / math.Pow10(phase%11)
		e.voltages = [2]float64{voltage, voltage + 1}
	}
	if meter%3 == 0 {
		e.extras = t.someExtras()
	}
	return e
}

func (t *trial) someExtras() uint64 {
	return pick(t.World, t.Random.Uint64(), math.MaxUint64, 1<<(t.fields-1)) & (1<<t.fields - 1) &^ (1<<t.firstOwnField() - 1)
}

// toggles draws the fields in which one sending of a point differs from the others.
func (t *trial) toggles() uint64 {
	if !t.varied || t.Chance(0.7) {
		return 0
	}
	return t.someExtras()
}

// sendLateBurst gives some fields their first values in closed time, by requests that overlap. Some points are new, and some known.
// It then reads them, before a merge can mend what one request has overlooked of another.
func (t *trial) sendLateBurst(fields uint64) {
	if t.quiet {
		return
	}
	var points []*entry
	for range 16 {
		age := t.Between(t.settings.LateWindow/2, t.ageLimit())
		if e := t.pointOf(t.Random.IntN(len(t.meters)), t.Now()-int64(age)); e != nil {
			points = append(points, e, pick(t.World, t.ledger.all[max(0, len(t.ledger.all)-600):]...))
		}
	}
	// In a narrowing burst only the first request has the fields. It has no point of the open window, which would widen a group at once.
	narrowing, closed := t.Chance(0.6), t.Now()-int64(t.settings.LateWindow)
	oldest := closed - int64(t.ageLimit())
	points = slices.DeleteFunc(points, func(e *entry) bool { return narrowing && e.time >= closed })
	if !t.calm && !t.resting && t.Chance(0.7) {
		for _, h := range t.some(1) {
			h.machine.Disk.StallAtLeast(slowPosting)
		}
	}
	for request := 0; request < 6 && !t.resting && !t.quiet; request++ {
		var lines []line
		for _, e := range points {
			switch {
			case narrowing && request == 0:
				lines = append(lines, line{entry: e, toggled: fields &^ e.extras})
			case narrowing && t.Chance(0.3):
				lines = append(lines, line{entry: e, toggled: fields & e.extras, warm: true})
			case !narrowing && t.Chance(0.5):
				lines = append(lines, line{entry: e, toggled: fields & pick(t.World, 0, math.MaxUint64, t.Random.Uint64())})
			}
		}
		h := t.anyRouter()
		h.spawn(func() {
			_ = t.write(h, lines)
			_ = t.read(h, point.Selector{From: oldest, To: closed}, false)
		})
		t.Sleep(t.Between(0, pick(t.World, time.Millisecond, 20*time.Millisecond, slowPosting/2)))
	}
}
