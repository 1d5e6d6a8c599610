# After damage to the logs, refused values replaced acknowledged ones

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** Each log was damaged in another entry. The group was rebuilt from one of them, and then served 2,000 values that it had refused as `conflict`. The acknowledged ones, which two copies held, clashed with those.

**Cause.** Restoring and salvage both applied the entries after a hole without it, which changed their outcomes.

**Fix.** Both first fill a hole from the other stores' copies (`holes.go`). An entry is taken if it is of the same leadership as those on both sides of the hole, or if the run that it is in ends in the very entry that follows the hole.
Restoring only up to the hole, and ordering the salvage of the rest, was considered: with several holes it needs a cursor that all the copies share.

**Test.** `TestALineThatWasRefusedStaysSoWhenEveryLogHasAHole`.

**Cost.** A new call between stores, from cluster format 2. A restoring with a hole asks every store, and waits up to 30 s for one that is up and does not answer.

**What is left.** If no store that answers has the hole's entries, those after it are still applied, since dropping them would lose acknowledged points. A line that conflicted only with a lost one is then stored, inside a declared span.
`test/known/refused-line-is-stored-past-a-hole-in-the-only-log.py` shows it.
