# Reports and listings took memory before they asked

**Found by** the tester of stress, a model.

**How it showed.** Energy with a step of 1 ms, or queries by a label with a long history, took each store past 3 GB. Energy by meter, or slow readers of labels, did the same to a router.

**Cause.** A page asked for its cells' memory only after a meter. The times at which labels change were kept once for each meter. The router charged a page no more than it had asked for. Nothing bounded the listings of labels.

**Fix.** Cells ask as they grow, on stores and routers, and a refusal within a meter is a 503. The times are a set, and past 8,192 the page reads every bucket. A page is charged its true size. A node sends 8 listings of labels at once, shared among tokens.

**Left.** No test holds every route's allocations against its grant. An oversized page is charged only once it has arrived.

**Test.** `TestAPageOfEnergyTakesNoMemoryThatItWasRefused`, `TestLabelsThatChangeTogetherTakeTheMemoryOfOneHistory` and `TestARouterReadsNoFurtherAheadThanThePagesTrueSizeAllows`, seen failing without the fix.

**Cost.** Many such requests at once get a 503.
