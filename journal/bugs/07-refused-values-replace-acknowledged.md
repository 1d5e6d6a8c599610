# After damage to the logs, refused values replaced acknowledged ones

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** Each log was damaged in another entry. The group was rebuilt from one of them, and then served 2,000 values that it had refused as `conflict`. The acknowledged ones, which two copies held, clashed with those.

**Cause.** Restoring and salvage both applied the entries after a hole without it, which changed their outcomes.

**Fix.** Both first fill a hole from the other stores' copies (`holes.go`). An entry is taken if it is of the same leadership as those on both sides of the hole, or if the run that it is in ends in the very entry that follows the hole.
Restoring only up to the hole, and ordering the salvage of the rest, was considered: with several holes it needs a cursor that all the copies share.

**Test.** `TestALineThatWasRefusedStaysSoWhenEveryLogHasAHole`.

**Cost.** A new call between stores, from cluster format 2. A restoring with a hole asks every store, and waits up to 30 s for one that is up and does not answer.

## A hole that no copy can fill

**How it showed.** With the other stores away, the entries after the hole were still applied, and a line that conflicted only with a lost one was stored. The first fixer (a model) had left this open.

**Cause.** The log held the lines, and not their outcomes.

**Fix.** A leader now logs which lines of an entry were refused as `conflict` or `too_old`, before it says so (`refusals.go`). Restoring leaves those lines out of every entry past a hole, and salvage out of every entry that it replays.
The list names its entry by index and hash, so a later leader can commit it, and another history ignores it. If it cannot be committed, the lines are answered `unavailable`.

Holding back all entries past the hole would have withheld many acknowledged points for the sake of a few refused ones. A note on each replica's own disk would miss the one that rests, which applies nothing.

**Test.** `TestALineThatWasRefusedStaysSoPastAHoleThatNoCopyCanFill`.

**Cost.** A call with such a line waits for a second, small entry, so it takes twice as long. Other calls do not wait. It is a new kind of entry, from cluster format 2.

**What is left.** The only log can lack the list as well, through a second hole or by ending just before it. The line is then stored, inside a declared span. Nothing that survives knows its outcome.
Take two histories: in one the first hole had the same points, and the line was refused; in the other it had other meters, and the line was acknowledged. With the log cut after that line, the same bytes are left of both.
So any rule serves a refused value in the first, or withholds an acknowledged one in the second. More copies of the list would only need more holes. The two would differ if every write logged its outcome before the answer,
which is a second round for all of them, and the same cut would then have to withhold the line. `test/known/two-holes-in-the-only-log-store-a-refused-value.py` shows it.

**A regression.** The tester of this fix (a model) saw a call with a conflict take a second longer after a leader had fallen silent. The new leader sent its list like any call, first to the leader that it knew, which was the old one.
It now commits the list itself, and calls another only if that fails. `TestAConflictIsAnsweredWithoutWaitingForAFormerLeader` took 1 s before.

**A failed attempt at two holes.** A later fixer (a model) had restoring and salvage withhold the points between the first unfilled hole and the last. The script then served no refused value.
But it lacked 500 of 1,500 other acknowledged points, all of which are served today. The log does not show how far back a lost list reached, so no smaller range is safe.
That trades a certain loss for a rare wrong value within declared time, and was not kept. [Judging lines before they are logged](../no-fix.md) would end the bug. It changes the path of every point, and was not tried.
