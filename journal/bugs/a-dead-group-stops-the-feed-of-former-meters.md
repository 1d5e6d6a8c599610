# A dead group stops the feed of meters that left it long ago (open)

**Found by** the reader of the journal, a model.

**How it showed.** A meter had left a group three hot retentions before that lost its majority. Its feed gave a 503 until the group was back.

**Cause.** The feed asks every group that has ever held the meters.

**Not fixed.** The report said that nothing can be posted in cold time. That is wrong: deletes and imports are, and only the group knows when it took them. Skipping it wrongly would turn a wait into a silent miss. Two ways were weighed, and neither was built.

| Skip the group if | Why not |
|---|---|
| Its partitions ended a hot retention before the position, and no edit is recent | The view does not say what the retention was at that position, nor how far ageing then lagged. Salvage also posts points of any hot age, and a group's time stays hot while the cold store is away |
| It has told this router that it will post nothing so old | That is proof, but a restarted router lacks it. And any delete that is still purging voids it, since the view does not say when each group took it. A utility nearly always has one |

A fix needs control to record, for each group, when its cold time grew and when it took each delete.

**Test.** `test/known/feed-stops-for-meters-that-left-a-dead-group-long-ago.py`.
