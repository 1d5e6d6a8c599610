# A delete closed a meter's future

**Found by** the testers of edits and of control, both models.

**How it showed.** After clocks that were a day ahead, a delete made a day of the meter's later readings a `conflict`. So did a long `--max-future`. While the clocks were 3 s slow, every delete got a 503.

**Cause.** A delete ended at the horizon, which never falls. It also waited for a bound on the present that does not exist while the clocks seem slow.

**Fix.** It ends 4 s past the live time, and returns once that has passed. If most clocks are far behind the live time, either may be right, so it asks for `--to` or `accept-clocks`.

**Test.** `TestADeleteUpToThePresentEndsThereOrIsRefusedWhateverTheClocksHaveShown` and `TestADeleteUpToThePresentLeavesLaterReadings`, which fail without the fix.

**Cost.** A delete up to the present takes 4 s. Readings that are stamped further ahead need a `--to`. A delete that an earlier release recorded keeps its end, and only `import --replace` stores points before that.

**What the first fix missed.** Its tester, a model, deleted while the clocks were still ahead. The end followed them, and so did the wait.
A delete now waits by cluster time, for up to 14 s. An end further ahead is refused, unless most clocks show it and a stop of all nodes or an hour of steady clocks explains it.
`TestADeleteUnderFastClocksRefusesNoLaterReading` fails without that. Most clocks that are far ahead after a stop, or for an hour, cannot be told from a long stop, and are still believed.
