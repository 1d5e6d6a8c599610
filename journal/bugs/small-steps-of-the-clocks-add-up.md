# Small steps of the clocks added up

**Found by** the tester of what the journal admits, a model, and the tester of control and clocks, a model.

**How it showed.** Eight steps of 8 s on all clocks expired a minute of history early. Twenty steps of 9 s on two of control's clocks put off scheme changes for three minutes. One jump of the same size did neither.

**Cause.** Each step was measured from a time that the last one had moved.

**Fix.** The clock records what cluster time has `Gained`, and the limit is on that sum. It goes back only by as much, or by 2 s of drift, so slow clocks are no longer believed after an hour. Control's clocks take the live time at most 10 s past those of half of the nodes.

**Test.** `TestSmallStepsDoNoMoreThanOneJumpOfTheirSum`, which fails without the fix.

**Cost.** Clocks that are stepped by half the late window in all, or back by over 2 s, need `accept-clocks`.

**What is left.** A step that comes with a stop of all nodes looks like a longer stop, and is not counted. Counting it would make a few power cuts need an operator.
