# An old consent covered what came later

**Found by** the tester of control and clocks, a model.

**How it showed.** A paused router woke with an old `accept-clocks`, and all history expired. An old `--accept-loss` hid a later loss, and an old `recover --without` gave up stores in a later outage.

**Cause.** The requests named no jump, loss or outage. A count of orders does not help, since none of those is an order.

**Fix.** The [ticket](a-paused-router-repeats-an-old-order.md) has the jump, a mark of the known losses, and the revision. Control refuses another jump or other losses for good. It gives up only members whose records have not changed since. `recover --dry-run` prints the mark, and `--listing` binds the later command to it.

**Test.** `TestAConsentToTheClocksCoversNoLaterJump`, `TestAConsentToARecoveryCoversNoLaterOutageOrLoss` and `TestAConsentToRecoverControlCoversNoLaterOutage`, which fail without the fix.

**Cost.** `recover` waits until control has recorded the nodes as down, which takes up to half a second more.

**What is left.** Without `--listing`, `--accept-loss` accepts the losses that are known when the command starts.
