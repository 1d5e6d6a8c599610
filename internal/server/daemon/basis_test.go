package daemon

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

func TestAReaderGoesOnWithItsVersionOfTheLabelsUnlessTheyLimitIt(t *testing.T) {
	l := newLimited(t)
	l.write(l.lines("north/kept", 0, 10, 200))
	q := client.Query{Labels: map[string][]string{"retailer": {"R1"}}, From: l.switched, To: time.Now()}
	for token, keeps := range map[string]bool{l.ClientConfig().Token: true, l.run("token", "create", "l", "--scope", "read", "--label", "retailer:R1"): false} {
		config := l.ClientConfig()
		config.Token = token
		reader, err := client.New(config)
		must(t, err)
		l.run("labels", "import", l.file("meter,retailer\nnorth/kept,R1\n"))
		first, err := reader.ReadingRuns(t.Context(), q)
		must(t, err)
		first.Close()
		l.run("labels", "import", l.file("meter,retailer\nnorth/kept,R2\n"))
		second, err := reader.ReadingRuns(first.Onward(t.Context()), q)
		must(t, err)
		if second.Next() != keeps || (second.Basis["labels"] == first.Basis["labels"]) != keeps {
			t.Errorf("a reader that began with %v goes on with %v", first.Basis, second.Basis)
		}
		second.Close()
		reader.Close()
	}
}
