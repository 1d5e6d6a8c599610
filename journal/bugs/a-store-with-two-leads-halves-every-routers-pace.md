# A store with two leads slowed every router's step

**Found by** the lead engineer, a model, from the times of a write's stages on separate machines.

**How it showed.** In `main.plan` half of the writes waited over 30 ms for their step, although routers were sending in every beat of 40 ms.

**Cause.** A team of routers chose a relay for each group. A store that led two groups had two relays from each team, counted twice the callers, and asked for every second beat. With scattered ids every request has points for it.

**Fix.** A team has one relay for each store. [The wait](../a-write-stage-by-stage.md#what-was-tried) fell to 17 ms.

**Test.** `TestEachLeaderHasOneRelayInATeamAndEachRelayAsManyLeaders`.
