package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestNoLineOvertakesAnEarlierOneOfItsMeterThatWaits(t *testing.T) {
	for tag, want := range map[string][]string{
		"meter":  {"r,meter=dd load=1 1\n", "r,meter=a\\ b load=1 1\nr,meter=a\\ b load=2 1\n"},
		"serial": {"r,serial=a\\ b load=1 1\nr,serial=a\\ b load=2 1\nr,serial=dd load=1 1\n"}, // The client has not been told this tag.
	} {
		first := fmt.Sprintf("r,%s=a\\ b load=1 1\nr,%[1]s=c load=1 1\n", tag)
		second := fmt.Sprintf("r,%s=a\\ b load=2 1\nr,%[1]s=dd load=1 1\n", tag)
		s := newScript(t, answer{413, ""}, answer{503, `{"accepted":1,"refused":[{"reason":"unavailable","retryable":true,"lines":[1]}]}`}, answer{204, ""})
		result, err := mustNew(t, Config{URLs: []string{s.url}}).WriteLines(t.Context(), []byte(first+second), Seconds)
		if err != nil || result.Accepted != 4 || len(result.Refused) > 0 {
			t.Errorf("%s: got %+v, %v", tag, result, err)
		}
		// Once a proxy has refused a size, later requests may be halved too.
		assertEqual(t, strings.Join(s.bodies, ""), strings.Join(slices.Concat([]string{first + second, first}, want), ""))
	}
}
