# In large clusters, one fault held up groups that it did not touch

**Found by** the tester who checked the record on 68 stores, a model.

## Without control, one router's death stopped the groups of a store that had been down

**Cause.** Routers share out the asking for pledges, and cover for one that stops. They did not cover a store that the view called down, and with control away no view can say that it is back.

**Fix.** They cover every store.

**Test.** `TestWithoutControlAStoreThatWasDownIsAskedForItsPledgeByEveryRouter` in the simulator. It fails without the fix.

**Cost.** While control is away, each router keeps one call open to each dead store.

## A dead group held up others' requests through the relays

**Cause.** A call to a relay joins many requests. When the relay gave no answer in 0.8 s, the sender made the calls itself, but again as one request, which waited 3.5 s for its slowest group.

**Fix.** The sender then sends each request's points by themselves.

**Test.** `TestADeadGroupHoldsUpNoRequestThatSharesARelaysCallWithIt`. It fails without the fix.

**What is left.** Those requests still wait the 0.8 s, once. Ending that would take an answer in parts from the relay.
