# A declared span missed the lost points

**Found by** the review of the last changes, and the tester of control and clocks (models).

**How it showed.** Reads of lost points were empty and complete, though a loss was declared. Once the span began 7 s after them, following a router's late echo. Once it ended before them, after `--max-future` had been lowered.

**Cause.** Both bounds were guessed. For an echo of a leadership that the log never had, the span began at the floor of the newest leadership below the echo's index. It ended at the present time plus the present reach.

**Fix.** Such a span begins at the floor of the copy that the group was rebuilt from, which the record now keeps as `RebuiltFrom`, or at the start of time if there was no rebuilding. A span ends no earlier than the published horizon.

**Tests.** `TestALateEchoDeclaresTheTimeOfThePointsThatAreLost` and `TestALossCoversThePointsAheadAfterTheLimitOnThoseIsLowered`.

**Cost.** After an unseen rollback across an election, the group's whole past is declared.

## A loss from before the rebuilding

**How it showed.** A router was cut off from before an unseen rollback across an election until after a later `recover`. Its echo was put down to that recovery, so the span began too late. The first fixer (a model) had left this open.

**Fix.** Histories can part only at a leadership that is not [seamless](04-last-write-is-overwritten.md#a-last-write-that-cannot-be-served). The span now begins no later than the floor of the first such one.

Beginning every such span at the start of time would have called all history doubtful after a plain `recover`. Putting a time in the echo would have narrowed it further, but on the word of clocks.

**Tests.** `TestALateEchoDeclaresALossFromBeforeTheLastRebuilding`. `TestALateEchoAfterAPlainRebuildingLeavesEarlierHistoryWhole` guards the narrow span.

**Cost.** If the survivor missed an election, the span reaches back to the first time that a majority of the group stopped together, or to the first leadership of an earlier release.

## After the loss of every disk

**Found by** a fixer (a model), by reading, and then on real processes.

Such a group has no lineage, and its span begins where the cold history that came back ends. A router that has not called the group for the whole hot retention can know of an earlier loss.

**An echo that comes after that history** was covered only by chance, until the next salvage reset `Mended`. `RebuiltFrom` is no longer raised, so it declares the whole past: `TestColdHistoryThatComesBackBoundsNoLaterEcho`.

**What is left.** The span of an echo that comes before that history is narrowed with the rebuilding's, so the earlier loss goes undeclared. `test/known/late-echo-after-a-total-loss-declares-too-little.py` shows it.
An echo has no time, and only the lost logs could have told it from that of an idle router.

| Attempt | Why it failed |
|---|---|
| Narrow no echo's span | Every total loss has echoes, so all history is called lost again. `TestColdHistoryThatHasComeBackWholeIsNotCalledLost` fails |
| On paper: narrow only those of the manifest's leadership, or beyond its entry | The same, whenever one router has been idle since an election |
| On paper: keep the first seam in the manifest | The same, back to the first power cut or upgrade |

The whole lineage in each manifest would tell them apart. That changes the catalog's format, and was not built.
