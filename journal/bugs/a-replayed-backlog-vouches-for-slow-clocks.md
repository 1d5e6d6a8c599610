# A replayed backlog vouched for slow clocks

**Found by** a tester of the fixes to clocks, a model. It was a gap in [an earlier fix](slow-clocks-were-believed-without-a-bound.md).

**How it showed.** All machines came back with slow clocks. One meter sent at once, and the others' collector replayed its buffer an hour later. From then on every live point was refused for good.

**Cause.** One judgement, an hour after a router's first point, ended its doubt. A replay passes through the slow clocks' present, where all its meters are timely and none is ahead.

**Fix.** The meters must pass each judgement for a whole hour.

**Test.** `TestAfterAPowerCutOnlyMostMetersPutTheClocksInDoubt`.

**Cost.** While the doubt lasts, a router counts its 512 witnesses once a second.
