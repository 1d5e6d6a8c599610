# Without control, one router's death stopped the groups of a store that had been down

**Found by** the tester who checked the record on 68 stores, a model.

**Cause.** Routers share out the asking for pledges, and cover for one that stops. They did not cover a store that the view called down, and with control away no view can say that it is back.

**Fix.** They cover every store.

**Test.** `TestWithoutControlAStoreThatWasDownIsAskedForItsPledgeByEveryRouter` in the simulator. It fails without the fix.

**Cost.** While control is away, each router keeps one call open to each dead store.
