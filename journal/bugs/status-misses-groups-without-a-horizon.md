# Status misses groups without a horizon

**Found by** the tester of control and clocks, a model.

**It showed** with control and one of 30 stores down. Some routers said `degraded`, and refused the points of that store's groups.

**Cause.** A router checked its horizon only for the groups that it probes, and relied on control for the other routers' findings.

**Fix.** It checks every group, which needs no call.

**Test.** `TestEachRouterNamesEveryGroupThatItHasNoHorizonFor`.

**Cost.** None.
