# A full store took its last byte when a peer died

**Found by** a tester of the fixes, a model.

**How it showed.** A backlog filled one of three stores, and its groups went on without it. Another was killed. The first then used up its reserve, and control stopped.

**Cause.** All its groups needed it at once. Each judged its copy or its backlog against the same free space, and none counted that entries are written again as files.
A replica that waited for a copy also took no checkpoint, so its entries kept the whole shared log, which went on growing.

**Fix.** Copies and backlogs leave what checkpoints are owed and an eighth of the reserve, unless they are tiny. A backlog counts twice, and what one group is granted is not there for the next. A replica on a full disk takes its own checkpoint before it follows an offer of the leader's.
Merges leave what checkpoints are owed too, and a quarter of the reserve.

**Failed attempts.** The first rule alone made the script hold, but in the simulator the log still crept to the last byte. With the second, copies that had each looked for room took it together, which was wrongly blamed on merges.
A limit in the writer of all sealed files did harm: it refused the checkpoint that would have freed the log.

**Test.** `TestAFullStoreThatIsNeededLeavesRoomForItsLog`.

**Cost.** A full store catches up on fewer of its groups, and the others stay down until the peer returns. Its copy waits for a checkpoint, at most 20 s. Merges stop sooner on a disk that is nearly full.
