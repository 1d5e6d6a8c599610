# False low readings billed a whole register, and a true zero lost a step

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** 2010, garbage, 0, 2040 gave 2,040 kWh for 30, and two false readings of 0.1 did likewise. After [the fix for zeros in a row](zeros-in-a-row-bill-a-whole-register.md), a register that wrapped to 0 or passed through it lost a step.

**Cause.** The rule remembered one reading before the last. And it took the lesser of two rises, which is the one from the zero if the register wraps or comes from below. The tests' references had the same rule.

**Fix.** A trail remembers the readings before breaks, and a leap is tried from those too. A run ends before any step that is not plain, so that whoever joins the runs sees it. A rise across a zero is preferred to one from it. A small fall is no reset if the register goes on falling.

The tester with a record of clients' requests, a model, found that zeros and then a spike gave another energy in cold time. A rise was tried from the last zero, whose time a flow may not keep. It now has the time of the spike (`TestFlowsJoinAlikeWhereverTheyAreCutAndCoverNoTimeTwice`).

**Rejected.** Keeping the old rule until cluster format 4, since buckets that went cold meanwhile would keep its errors. So during a rolling restart, a troubled register's energy may follow either rule in part. Spreading a return over the time of the false readings: every range would have to look for a later one, without bound. It counts in its last step, and the row says `estimated`. Ending a row of hours at every break made troubled registers read 7 to 11 rows an hour, where the tests allow 3. They end only before a leap.

A cluster of `c330190e` was later upgraded node by node, with imports of troubled registers at each stage. Repeats were taken as repeats, `check-cold` passed, and both programs read the other's flows. Sound registers were always right. An old router gives its own release's error for zeros in a row, and what new stores summarized meanwhile was right after the upgrade.

**Left.** Two equal readings that are far too high lose the rise across them, with breaks. [Returns within a cold bucket](return-within-a-cold-bucket-counts-the-register-as-energy.md) and [alternating registers](register-that-alternates-covers-its-time-twice.md) were mended later.

**Test.** `TestAdjacentRangesAddUpToWhatARegisterTrulyCounted` now has wrapping, net and garbling registers, and compares with what they truly counted. It and new cases of `TestARegistersFalseReadingsAddNothing` fail without the fix.

**Cost.** Not timed. A troubled meter has more runs. A register that truly restarts, and then passes its old level in one step, loses that level in an estimated row.
