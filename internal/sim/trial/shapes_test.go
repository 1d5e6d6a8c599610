package trial

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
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
			t.fields = len(fields)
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
		e.extras = pick(t.World, t.Random.Uint64(), math.MaxUint64, 1<<(t.fields-1)) & (1<<t.fields - 1) &^ (1<<t.firstOwnField() - 1)
	}
	return e
}

// extra returns the point's value of a field from firstExtraField on.
func (e *entry) extra(field int) point.Value {
	if e.extras>>field&1 == 0 {
		return point.Missing
	}
	return point.FromFloat(float64(e.time%100_000-int64(1000*field)) / 100)
}

func (e *entry) appendExtras(body []byte) []byte {
	for field := firstExtraField; e.extras>>field != 0; field++ {
		if value := e.extra(field); value != point.Missing {
			body = fmt.Appendf(body, ",%s=%v", extraName(field), value.Float())
		}
	}
	return body
}

// checkExtras requires row i of some columns to have just the point's extra fields. Only the optional ones may have no column.
func (e *entry) checkExtras(values [][]point.Value, i int, optional uint64) error {
	if (e.extras&^optional)>>len(values) != 0 {
		return fmt.Errorf("lost: %v has fields beyond the %d of its row", e.identity, len(values))
	}
	for field := firstExtraField; field < len(values); field++ {
		if values[field][i] != e.extra(field) {
			return fmt.Errorf("changed: %v has another %s than was sent", e.identity, extraName(field))
		}
	}
	return nil
}

// checkSummedExtras requires summary i to have the extra fields of those members that a mask names.
func checkSummedExtras(rows *query.Rows, i int, members []*entry, mask uint64) error {
	for field := firstExtraField; field < len(rows.Fields); field++ {
		count, sum, size := int64(0), 0.0, 0.0
		for n, e := range members {
			if value := e.extra(field); mask>>n&1 != 0 && value != point.Missing {
				count, sum, size = count+1, sum+value.Float(), size+math.Abs(value.Float())
			}
		}
		if got := &rows.Fields[field]; got.Counts[i] != count || count > 0 && math.Abs(got.Sum[i].Float()-sum) > size*1e-12 {
			return fmt.Errorf("changed: the summary of %s at %s has the wrong %s", rows.Meter, clock(rows.Times[i]), extraName(field))
		}
	}
	return nil
}
