# Energy and PromQL took a router far past its memory

**Found by** the testers of limits and of checks, both models.

**How it showed.** 200 queries of energy with 314,000 rows each took a router of 2 GiB past 3. Eight of `sum(voltage * load)` took one of 384 MiB to 553. One query with twelve labels of 1,000 bytes took one of 1 GiB to 1,945.

**Causes.** A report made its cells first, and could owe 32 MiB while it waited. A page that cannot end within a meter was in no budget. PromQL asked no budget at all, and counted only a series' longest label.
Nothing counted patterns either: each `\pL` takes 10 kB, and an expression could have 300,000 of them.

**Fix.** See [the design](../memory-before-reading.md). The same three cases now peak at 1,039, 182 and 84 MiB, and every query is answered.

**Tests.** `TestReportsThatWaitForMemoryHoldNoneThatTheyLack`, `TestAQueryHasBeenGrantedTheMemoryOfItsResult`, `TestWhatNoQueryOfARouterMayHoldIsRefusedOrReducedInBatches` and `TestWorkThatFindsNoRoomBeginsAgainAndShutsOutNoModestWork`.

**Cost.** On a full router a page, or a PromQL query, may be read twice. A router of under 2 GiB refuses some PromQL that it used to answer beyond its memory.
