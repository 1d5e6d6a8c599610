# Control and one router outvoted all the other clocks

**Found by** a review of the fixes to clocks (a model), by reading.

**How it showed.** In the simulator, three members and one of five routers were cut off with their clocks a day ahead. Cluster time followed them, though they were 4 nodes of 11.

**Cause.** Silent routers are left out of the vote while some router is up, so that old ones need not be retired. One router beside a cut-off control was enough for that.

**Fix.** They are left out only while most stores are up too (`electorate` in `control/clock.go`).

**Test.** `TestControlThatIsCutOffWithOneRouterDoesNotOutvoteTheOthers`.

**Cost.** While half of the stores are down, routers that are long gone can keep cluster time behind after a stop. `wattshed accept-clocks` ends that.
