# Small steps of the clocks added up

**Found by** the tester of what the journal admits, a model, and the tester of control and clocks, a model.

**How it showed.** Eight steps of 8 s on all clocks expired a minute of history early. Twenty steps of 9 s on two of control's clocks put off scheme changes for three minutes. One jump of the same size did neither.

**Cause.** Each step was measured from a time that the last one had moved.

**Fix.** The clock records the earliest that the true time can be by monotonic clocks, and the limit counts from there. It goes back only by as much, or by 2 s of drift, so slow clocks are no longer believed after an hour. Control's clocks take the live time at most 10 s past those of half of the nodes.

**Test.** `TestSmallStepsDoNoMoreThanOneJumpOfTheirSum`, which fails without the fix, `TestAnyNumberOfShortRestartsIsMadeUp`, and on real processes `TestStepsOfTheClocksDoNotPassForStopsOfAllNodes`.

**Cost.** Once steps add up to half the late window, cluster time lags until `accept-clocks`. Clocks that go back by over 2 s need that command too.

**Two failed attempts.** The first fix left stops of all nodes out of the sum, so that power cuts would need no operator. On real processes cluster time still gained 40 s: a quick restart of every node looks like a stop, and a step that comes with it like a longer one.
The second counted stops too, so that a few short power cuts needed an operator. Now each member of control notes cluster time against its machine's uptime, and a stop counts for as long as that shows.
If the machine was off, nothing but the wall clocks knows. Such a stop first had the limit to itself, so steps that each came with a reboot still added up. It now counts toward the sum, which `TestStepsThatPassForStopsAddUpTooUntilTheClocksAreAccepted` requires. [No rule can spare real power cuts that](what-the-fixes-cost.md#waits).

**A flaw in that fix.** Each stop counted for a second more than the uptime showed, so each restart let a second of a step pass. That put the test on real processes at its very limit, and it failed in one of three full runs.
The extra second is gone, and `TestARestartOfAllNodesExcusesNoPartOfAStep` fails with it. The note of uptime can be a quarter of a second off, so some 1,800 stops could at worst add up to the default limit.

**An attempt to give back the promise of `c330190e`,** that only one large stop or jump causes `time_lags`. The keeper took every stop within half the late window as timed. Ten power cuts of 8 s were then made up, where now the second is not.
But `TestStepsThatPassForStopsAddUpTooUntilTheClocksAreAccepted` and two other tests failed: with a limit of 10 s, cluster time was 16 s ahead after two steps. A brief cut with a step gives the very readings of a longer cut, so one of the two promises must go, and this one costs only time.
The meters' timestamps could tell the two apart, but not in an idle cluster, or if the meters share the step.
