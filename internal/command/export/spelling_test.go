package export

import "testing"

func TestOnlyWhatASpreadsheetWouldDecodeIsSpelled(t *testing.T) {
	for text, want := range map[string]string{
		"feeder_x12": "feeder_x12", "a_x1234": "a_x1234", "_x0041_": "_x005F_x0041_", "_x0041_x0042_": "_x005F_x0041_x005F_x0042_",
	} {
		if got := string(guardSpellings(text)); got != want {
			t.Errorf("%s is written as %s", text, got)
		}
	}
}
