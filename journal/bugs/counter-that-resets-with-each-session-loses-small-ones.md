# A counter that resets with each session lost small ones

**Found by** a tester of the fixes to energy, a model.

**How it showed.** Sessions of 6, 2.5, 5.5, 1 and 5.5 kWh, with zeros between them, gave 17 for 20.5, with breaks and no `estimated`. `c330190e` gives 19.5.

**Cause.** [Zeros in a row count as one](zeros-in-a-row-bill-a-whole-register.md), and a rise across them is preferred. So 2.5, 0, 0, 2.75 added 0.25, as it should if the zeros are false.

**Fix.** The trail remembers whether a small register was truly reset and rested at 0. For two weeks after that, zeros that could end a session make its rows `estimated`. They do end it if it has counted nothing since its first reading.
A range looks back for that reset. The router now searches the earlier side once more, since what it finds after some zeros can call for that.

**Tried first.** Without the rest at 0, registers that are reset daily and send false zeros were wrong three times as often, and 59% of them were marked.

A tester of the fixes, a model, then found sessions that were still lost with no mark: equal ones, one that lasted over a day, and one after a session of 150 kWh. The first fix had passed over equal readings, and forgot after a day or an hour's rate.
Equal ones now count once the counter has shown a reset, and the others are marked (`TestACounterThatRestsAtZeroLosesNoSessionUnmarked`). `c330190e` gives all three exactly, since it takes any two zeros for true ones. Counting those after a large session too made 5 of 10,000 exchanged meters with false zeros wrong.

**Left.** A lost session of several readings is only marked. If the counter shows a single 0 between sessions, or has shown no reset for two weeks, it is not even that, and no rule can mend it: 6, 0, 1, 2.5, 0, 2.75 is also a register that is reset at midnight and then sends a false zero.
`test/fixed/counter-that-never-rests-at-zero-loses-a-small-session.py` failed until [breaks were marked](../breaks.md).

**Test.** A case of `TestARegistersFalseReadingsAddNothing`, `TestSmallSessionsAddTheSameInEveryRange`, and [a million meters](../register-rule.md).

**Cost.** Not timed. A small register's rise across zeros takes a cold row of its own, and a read of up to three weeks before a range. False zeros right after a session's first reading count that reading twice, as `estimated`.
