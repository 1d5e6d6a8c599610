package test

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

func TestAPreparedQueryIsAlwaysPlannedWithItsValues(t *testing.T) {
	t.Parallel()
	w := newWorld(t, local.Config{})
	w.exec(`PREPARE steps(text, timestamptz, timestamptz) AS
		SELECT sum(load) FROM readings WHERE time >= $2 AND time < $3 GROUP BY date_trunc($1, time)`)
	w.exec("PREPARE other(int) AS SELECT $1")
	for range 8 {
		w.exec("EXECUTE steps('hour', current_date - 365, current_date); EXECUTE other(1)")
	}
	w.expect("SELECT name, generic_plans FROM pg_prepared_statements ORDER BY 1", "other|3\nsteps|0")
}
