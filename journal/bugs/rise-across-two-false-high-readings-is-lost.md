# A register's rise across two false high readings is lost

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](false-low-readings-bill-a-whole-register.md). A reader of the journal, a model, showed it on real processes. It is open, and `c330190e` has it too.

**How it shows.** 502, 99,999, 99,999, 505 adds nothing for 3 kWh, with two breaks and no `estimated`.

**Cause.** The second false reading is a plausible step from the first, so the register seems to be a new meter. Only a leap is tried from earlier levels, and this return is a fall.

**Attempt.** A fall after two equal readings was also tried from the level before them. The script then held, and so did the tests of `internal/storage/energy`.
Of 148 registers with two to five such readings, all had been wrong. Now none was wrong with no mark in hot time or by bucket, but 36 still were by hour.
So their energy changed with no mark as it went cold, which breaks a promise that holds today. The change was not kept.

**What a fix needs.** By reading, a row of hours must end before such a fall, as it does before a leap. The tests' two references for energy need the rule too.

**Test.** `test/fixed/rise-across-two-false-high-readings-is-lost.py` failed until [breaks were marked](../breaks.md).
