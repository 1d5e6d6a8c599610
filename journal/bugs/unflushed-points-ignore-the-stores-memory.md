# Unflushed points ignored the store's memory

**Found by** the tester of stalls under load, a model.

**How it showed.** Stores of 1 GiB held 95% of their limit of meters. After 35 s without enough processor time they took 1.1 to 1.4 GiB, and refused new meters.

**Cause.** Leads moved, which woke the resting replicas. The budget allowed for their tables of meters, but a memtable was bounded only by rows for each meter.
Woken spares also counted against the 45% that is meant for the other replicas.

**Fix.** Memtables get what the meters leave of 84% of the memory beyond 128 MiB, with a third of the resting ones counted. At three quarters of that the larger ones are flushed early, and flushes no longer yield to other work.
Beyond it, a replica that is flushing applies no more until it has finished. With three replicas, the limit on meters is 67% for all of a store's replicas, whichever rest. With 86% the stores peaked at 1,011 to 1,023 MiB, and refused no meter. The host was short of processor time throughout, and the fleet had not caught up by the end.

**Tests.** `TestMemtablesKeepToTheMemoryThatTheTablesLeave` and `TestWakingTheSparesRefusesNoMeterWithinTheLimit`. Both fail without the fix.

**Cost.** A store near its limit of meters flushes more often, which takes processor time and makes more runs. One with under half of its limit is not affected.

**Tried first.** The tester lowered the meters' share to 25%, which is a weaker promise. The first real fix bounded the memtables, and left flushes their tenth of a full core. Writes then waited for them, and were refused.
Keeping room for all the resting meters made healthy stores at 95% of their limit flush all the time. Exempting the spares from the 45% still refused meters, since control changes who is spare.

**What is left.** With 84%, one run on that host still peaked at 1,034 of 1,024 MiB, and refused writes to its end. The excess was [the meters' gaps](../outage-gaps.md), and is fixed too.
If all of a store's spares wake at once while its memtables are full, it can pass its memory until the next flush ends.
`TestWokenReplicasLeaveRoomForMetersThatMove` required that waking refuses even one new meter. It now requires that as many new meters as known ones are refused.
That test no longer reaches an overcrowded store, which now needs under three replicas. `TestAnOvercrowdedStoreTakesMetersThatMoveAndNoNewOne` does, with the former checks.
