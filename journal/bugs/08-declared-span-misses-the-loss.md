# A declared span missed the lost points

**Found by** the review of the last changes, and the tester of control and clocks (models).

**How it showed.** Reads of lost points were empty and complete, though a loss was declared. Once the span began 7 s after them, following a router's late echo. Once it ended before them, after `--max-future` had been lowered.

**Cause.** Both bounds were guessed. For an echo of a leadership that the log never had, the span began at the floor of the newest leadership below the echo's index. It ended at the present time plus the present reach.

**Fix.** Such a span begins at the floor of the copy that the group was rebuilt from, which the record now keeps as `RebuiltFrom`, or at the start of time if there was no rebuilding. A span ends no earlier than the published horizon.

**Tests.** `TestALateEchoDeclaresTheTimeOfThePointsThatAreLost` and `TestALossCoversThePointsAheadAfterTheLimitOnThoseIsLowered`.

**Cost.** After an unseen rollback across an election, the group's whole past is declared.

**What is left.** The span can still begin too late if a router is cut off from before an unseen rollback across an election until after a later rebuilding of the same group.
Beginning every such span at the start of time would mend that, but would call all history doubtful after a plain `recover` from a stale survivor.
`test/known/late-echo-misses-a-loss-from-before-a-recovery.py` shows it.
