# The client never returned to a router behind a proxy that passes only writes

**Found by** the tester of the clients, a model.

**How it showed.** One router was restarted, and later the other died. `wattshed write` tried only the dead one's proxy until it gave up.

**Cause.** Only a check could clear a router that had failed, and the proxy refused checks. Such a router was tried only if all had failed, and a proxy's prompt 502 marks none.

**Fix.** A call that every other router has refused tries the failed ones before it repeats any.

**Test.** `TestAClientReturnsToARouterThatNoCheckCanReach`, which fails without the fix.

**Cost.** While the sound routers refuse, a retry may wait on one that is paused, until a check shows that.
