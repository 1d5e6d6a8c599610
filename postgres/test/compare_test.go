package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/test/breadth"
)

var (
	seed    = flag.Uint64("seed", 1, "the seed of the points and of the generated queries")
	queries = flag.Int("queries", breadth.Of(500, 1500), "how many queries to generate for each cluster")
)

const notExact = "55000"

// askIn runs a query on the tables of one schema, and returns its lines.
func (h *history) askIn(schema, sql string, isOrdered bool) ([]string, error) {
	h.exec("SET search_path = " + schema)
	rows, err := h.ask(sql)
	lines := strings.Split(spellRows(rows), "\n")
	if !isOrdered {
		slices.Sort(lines)
	}
	return lines, err
}

func firstDifference(got, want []string) string {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Sprintf("row %d is %s, and should be %s", i, got[i], want[i])
		}
	}
	return fmt.Sprintf("there are %d rows, and should be %d", len(got), len(want))
}

func TestGeneratedQueriesAgreeWithPlainTables(t *testing.T) {
	t.Parallel()
	for _, keepRaw := range []bool{false, true} {
		t.Run(fmt.Sprint("keep-raw=", keepRaw), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, *seed, keepRaw)
			var refused, merged, withRows, failures int
			for i := 0; i < *queries && failures < 5; i++ {
				d := &draft{history: h, random: rand.New(rand.NewPCG(*seed, uint64(i)))}
				// Each way to join gets its turn.
				settings := fmt.Sprintf("SET TimeZone = %s; SET enable_hashjoin = %v; SET enable_nestloop = %v; SET enable_hashagg = %v;",
					d.fill("$zone"), !d.oneIn(3), !d.oneIn(3), !d.oneIn(3))
				sql := settings + d.query()
				want, err := h.askIn("plain", sql, d.isOrdered)
				if err != nil {
					t.Fatalf("query %d is not sound: %s\n%v", i, sql, err)
				}
				got, err := h.askIn("public", sql, d.isOrdered)
				switch {
				case sqlError(err).Code == notExact && sqlError(err).Hint != "" && !d.mustBeAnswered():
					refused++
				case err != nil:
					failures++
					t.Errorf("query %d: %s\n%s", i, sql, describe(err))
				case !slices.Equal(got, want) || len(h.warnings) > 0:
					failures++
					t.Errorf("query %d: %s\n%s; warnings: %q", i, sql, firstDifference(got, want), h.warnings)
				case len(want) > 1:
					withRows++
					if strings.Contains(h.exec(strings.Replace(sql, settings, "EXPLAIN ", 1)), "merged rows") {
						merged++
					}
				}
			}
			t.Logf("of %d queries, %d gave several rows, of which %d from merged ones, and %d were refused", *queries, withRows, merged, refused)
			if withRows < *queries/4 || merged < *queries/10 {
				t.Error("too few queries tested anything")
			}
		})
	}
}
