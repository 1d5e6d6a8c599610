package bulk

import (
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/varint"
)

func TestPassStopsWhereAddingOneByOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		numbers, least, width := make([]uint64, 1+random.IntN(200)), random.Uint64N(3), random.IntN(8)
		var all uint64
		for i := range numbers {
			numbers[i] = least + random.Uint64N(1<<width)
			all += numbers[i]
		}
		var c Column
		packed := AppendColumn(nil, numbers)
		c.Read(&varint.Reader{Rest: append(packed, make([]byte, 2*Slack)...)}, len(numbers))
		count, limit := random.IntN(len(numbers)+1), random.Uint64N(all+3)
		wanted, wantedSum := 0, uint64(0)
		for ; wanted < count && wantedSum+numbers[wanted] < limit; wanted++ {
			wantedSum += numbers[wanted]
		}
		if taken, sum := c.Pass(count, limit); taken != wanted || sum != wantedSum {
			t.Fatalf("%d of %v below %d give %d and %d, not %d and %d", count, numbers, limit, taken, sum, wanted, wantedSum)
		}
	}
}
