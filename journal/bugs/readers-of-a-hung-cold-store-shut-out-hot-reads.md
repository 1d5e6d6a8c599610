# Readers of a hung cold store shut out hot reads

**Found by** the testers of stalls under load and of disks, both models. The paths through large reads and PromQL were found while fixing it.

**How it showed.** While the cold store hung, 400 cold reads at once, or 120 dashboards that ask by label, got hot reads a 503 for up to 8 s.

**Cause.** Whatever waits for the cold store holds what it was granted, and four things were shared with hot reads: a router's memory for small queries, that for large ones, its turns for PromQL,
and a store's hot turns. The last were taken by readers of labels, since only a query's time said whether it was cold. The one guard acted after 250 ms of silence, so a burst got past it.

**Fix.** Queries of cold time or by label get at most 96 of the 128 MiB and 192 of the 320, whether or not the cold store hangs. Cold PromQL gets 4 of the 8 turns.
From format 4, hot pages that read labels are a class of their own on a store. A read of labels that are not cached fails at once when the hang is known.

**Tests.** `TestABurstOfReadsThatWaitForTheColdStoreLeavesHotReads` and `TestQueriesThatWaitForTheColdStoreLeaveTurnsForHotOnes`. Each case fails without the fix.

**Cost.** A healthy router runs a quarter fewer small cold queries at once, about 30% fewer cold bulk reads, and half as many cold PromQL queries. A store can make half as many more large pages at once.

**What is left.** A query counts only its first 96 MiB against the cold share, so that it may still take its 240. One that has grown so far keeps that memory for the 8 s until it fails, as it would while running.
A hot query of a register that looks into cold time for a neighbouring reading keeps its hot memory for those 3 s.
