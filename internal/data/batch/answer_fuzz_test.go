package batch

import (
	"bytes"
	"testing"
)

func FuzzReadAnswer(f *testing.F) {
	f.Add(Answer{Points: 2, Credit: LeastCredit, Pace: 1, Load: FullLoad, Outcomes: []byte{0, 1}}.Append(nil))
	f.Add(Answer{Points: 5000, Credit: 1}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		a, ok := ReadAnswer(data)
		if !ok {
			return
		}
		if a.Credit <= 0 || len(a.Outcomes) != 0 && len(a.Outcomes) != a.Points {
			t.Fatalf("%+v passes", a)
		}
		if again, ok := ReadAnswer(a.Append(nil)); !ok || !bytes.Equal(again.Append(nil), a.Append(nil)) {
			t.Fatalf("%+v does not survive encoding", a)
		}
	})
}
