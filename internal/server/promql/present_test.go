package promql

import "testing"

func TestOnlyAChoiceOfSeriesGivesTheirLastSamples(t *testing.T) {
	engine, _ := switched()
	for want, texts := range map[bool][]string{
		true: {
			`load{feeder="F1"}`, `(load) > 5`, `5 < load`, `load > load offset 1h`, `topk(3, last_over_time(load[1h]))`, `load unless load offset 1h`,
			`sort(load) or voltage`,
		},
		false: {
			`load offset 1h`, `load @ 5`, `5 < load offset -1m`, `load or load offset 1h`, `topk(3, last_over_time(load[1h] offset 1h))`, `load > bool 5`,
			`last_over_time(load[1h:10m])`, `label_replace(load, "meter", "b", "", "")`, `load > ignoring (meter) voltage`, `load + 1`, `sum(load)`, `5`,
		},
	} {
		for _, text := range texts {
			if engine.GivesLastSamples(text) != want {
				t.Errorf("%s: want %v", text, want)
			}
		}
	}
}
