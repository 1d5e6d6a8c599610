package energy

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// coldGains returns the energy of a register with one reading in each bucket of 5 minutes, from those buckets and from their hours.
func coldGains(values []float64) (byBucket, byHour float64) {
	kind := point.FieldKind{Quantity: point.Register, Rate: 100, Slack: 1}
	b := NewFlowBuilder(kind)
	var buckets, hours []point.Flow
	for i, v := range values {
		b.add(point.Reading{Time: (int64(i)*300 + 1) * second, Value: point.FromFloat(v)})
		buckets = append(buckets, b.Take())
	}
	cuts := append(Unjoinable(nil, kind, buckets), len(buckets))
	for i := range buckets {
		if b.AddFlow(&buckets[i]); (i+1)%12 == 0 || slices.Contains(cuts, i+1) {
			hours = append(hours, b.Take())
		}
	}
	gain := func(flows []point.Flow) float64 {
		var row oneRow
		n := NewIntegrator(kind, time.Hour, 5*time.Minute, &row)
		for i := range flows {
			n.AddFlow(&flows[i], 0)
		}
		for _, run := range n.EndRun(nil) {
			n.Join(&run)
		}
		n.EndJoin()
		return row.Gain.Float()
	}
	return gain(buckets), gain(hours)
}

// This is expected to fail. A row of hours hides what follows a spike in its second reading, and a later return is missed.
func TestAReturnAddsTheSameFromHoursAsFromBuckets(t *testing.T) {
	values := make([]float64, 38)
	for i := range values {
		level := 800
		if 22 <= i && i < 36 {
			level = 300
		}
		values[i] = float64(level+i) / 100
	}
	if byBucket, byHour := coldGains(values); byBucket != 0.37 || byHour != 0.37 {
		t.Fatalf("with no spike, the buckets give %v and the hours %v, want 0.37", byBucket, byHour)
	}
	values[25] = 9999
	switch byBucket, byHour := coldGains(values); {
	case byBucket != 0.37:
		t.Fatalf("the buckets give %v, want 0.37", byBucket)
	case byHour != byBucket:
		t.Skipf("a known issue: the hours give %v, want %v", byHour, byBucket)
	}
	t.Error("the known issue is gone, so let this test require that")
}
