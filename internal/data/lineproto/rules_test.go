package lineproto

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// outcome names the field that the current line fills, or its fault.
func outcome(p *Parser) string {
	if p.Fault != 0 {
		return fmt.Sprintf("%s %s", p.Fault.Name(), p.Culprit)
	}
	var filled []string
	for i, value := range p.Values {
		if value != point.Missing {
			filled = append(filled, p.settings.Fields[i])
		}
	}
	return strings.Join(filled, ",")
}

func TestALinesSeriesIsJudgedAlikeWhateverCameBefore(t *testing.T) {
	settings := &cluster.Settings{
		MeterTag: "meter", Fields: []string{"load", "load_L1", "load_L2", "volts_L1", "load_L1_in"},
		Series: cluster.Series{IgnoreTags: cluster.Names{"host", "phase", "a b"}, FieldTags: cluster.Names{"phase", "way"}, Measurements: cluster.Names{"ac", "a,c"}},
	}
	cases := [][2]string{
		{"ac,meter=m load=1 1", "load"},
		{`a\,c,host=h,meter=m,a\ b=1 load=1 1`, "load"},
		{"_,meter=m load=1 1", "load"},
		{"ac,meter=m,phase=L1 load=1 1", "load_L1"},
		{"ac,meter=m,phase=L2 load=1 1", "load_L2"},
		{"ac,phase=L1,meter=m load=1,volts=2 1", "load_L1,volts_L1"},
		{"ac,way=in,meter=m,phase=L1 load=1 1", "load_L1_in"},
		{"ac,meter=m load_L2=1 1", "load_L2"},
		{"ac,meter=m,phase=L3 load=1 1", "unknown_field load"},
		{"ac,meter=m,phase=L11 load=1 1", "unknown_field load"},
		{"ac,meter=m,phase=L2 volts=1 1", "unknown_field volts"},
		{"ac,meter=m,phase=L1 load_L1=1 1", "unknown_field load_L1"},
		{"ac,phase=L1,meter=m,phase=L2 load=1 1", "repeated_tag phase"},
		{"ac,meter=m,phase=L1,phase=L1 load=1 1", "repeated_tag phase"},
		{"ac,meter=m,uuid=power load=1 1", "unknown_tag uuid"},
		{"ac,uuid=power,meter=m load=1 1", "unknown_tag uuid"},
		{"ac,meter=m,phase=L1,uuid=power load=1 1", "unknown_tag uuid"},
		{"modem,meter=m load=1 1", "other_measurement modem"},
		{"acx,meter=m load=1 1", "other_measurement acx"},
		{"ac,uuid=power load=1 1", "no_meter "},
		{"ac,meter=m,phase=L1", "no_fields "},
	}
	var p Parser
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var lines, want, got []string
		for range 30 {
			c := cases[rng.IntN(len(cases))]
			lines, want = append(lines, c[0]), append(want, c[1])
		}
		for p.Reset([]byte(strings.Join(lines, "\n")), 1, settings); p.Next(); {
			got = append(got, outcome(&p))
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Fatalf("%s\n%s", strings.Join(lines, "\n"), diff)
		}
	}
}

func TestDroppedNamesAreNotedOnlyUntilTheyAreListed(t *testing.T) {
	settings := lenient("meter", "load")
	settings.Dropping = map[string]cluster.Names{cluster.DroppedTags: {"host"}}
	var p Parser
	for p.Reset([]byte("ac,host=h,meter=m,phase=L1 load=1 1\nac,meter=m,phase=L2,uuid=u load=1 1"), 1, settings); p.Next(); {
		if p.Fault != 0 {
			t.Error(p.Fault)
		}
	}
	if diff := cmp.Diff(map[string]cluster.Names{cluster.DroppedTags: {"phase", "uuid"}}, p.Dropped); diff != "" {
		t.Error(diff)
	}
}
