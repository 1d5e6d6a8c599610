# A new router doubled a register's energy from old stores

**Found by** the tester of the operator's tools, a model. No release had it.

**How it showed.** During a rolling upgrade, a day's 288 kWh were in the rows and again in `unplaced`.

**Cause.** A store of `c330190e` ends a run with its last two readings, even if both are 0. The router took the run's second reading for the one before those zeros. An earlier trial of a mixed cluster missed that, since it upgraded the router last.

**Fix.** Only an earlier release makes such ends, so they are known by their form. Nothing is counted across them, and the next rise is `estimated`. Stored flows get the same, which waiting for the cluster's format would not give them.

**Test.** `TestAnEarlierReleasesRunThatEndsInZerosIsNotCountedAgain`.

**Cost.** None.
