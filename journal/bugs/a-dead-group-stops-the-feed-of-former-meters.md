# A dead group stops the feed of meters that left it long ago

**Found by** the reader of the journal, a model.

**How it showed.** A meter had left a group three hot retentions before that lost its majority. Its feed gave a 503 until the group was back.

**Cause.** The feed asks every group that has ever held the meters.

**Rejected.** The report said that nothing can be posted in cold time. That is wrong: deletes and imports are, and only the group knows when it took them. Skipping it wrongly would turn a wait into a silent miss.

| Skip the group if | Why not |
|---|---|
| Its partitions ended a hot retention before the position, and no edit is recent | The view does not say what the retention was at that position, nor how far ageing then lagged. Salvage also posts points of any hot age, and a group's time stays hot while the cold store is away |
| It has told this router that it will post nothing so old | That is proof, but a restarted router lacks it. And any delete that is still purging voids it, since the view does not say when each group took it. A utility nearly always has one |

**Fix.** The group itself gives the proof, as a [lull](../../docs/formats/edits.md#lulls), and control publishes it in the view. It is kept apart from the group's record, whose revision drives changes of membership.

**What must still wait.** A dead group may have taken an import, or a delete of the consumer's meters, that is newer than its lull. The feed then waits for it.

**Test.** `TestADeadGroupHoldsUpTheFeedOfFormerMetersOnlyIfItMayHaveNews`.

**Cost.** After an edit, each group that has lost meters commits one empty entry and one change of the view, at most once in a late window.
