# Ranges never left an unreachable group whose machines were busy

**Found by** the tester of a cluster's long life, a model.

**How it showed.** The router was cut off from a group's three stores, on machines that other programs kept 95% busy. The group's points were refused for as long as was watched.

**Cause.** Control excused the silence of any busy store, on the assumption that one which gets no calls does not stay busy.

**Fix.** The excuse ends if most routers call the store silent, and no group that it leads has been offered a point for 3.5 s. Going by the last report alone took the lead from a full store whose meters report in bursts.

**Test.** `TestRangesLeaveAGroupThatNoRouterReachesThoughItsMachinesAreBusy`, which fails without the fix.

**Cost.** None. On busy machines the ranges leave about 3 s later than on idle ones.
