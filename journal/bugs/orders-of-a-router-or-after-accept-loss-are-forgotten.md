# Orders that a router knows, or that turn up after `--accept-loss`, are forgotten

**Found by** the fixer of recovery, a model, as a limit of [an earlier fix](a-recovery-of-control-forgets-orders.md).

**How it showed.** After `recover` of control, a router returned with a longer retention, and the shorter one stayed. So it was with any node, once the loss had been accepted.

**Cause.** One mark meant both "wait for this node" and "ask it when it returns". A router never got it, and `--accept-loss` cleared it.

**Fix.** A second mark, `Waived`, means only the latter. Settings that were ordered since still overrule the node's. A move of the cold store does not count after `--accept-loss`, since data has gone cold in the present one.

**Test.** `TestLostOrdersComeBackFromARouterAndAfterTheLossIsAccepted`. The script that first showed it holds.

**Cost.** A lost order can take effect long after the recovery. While a node that was given up stays away, each node keeps a bequest from each later recovery.

## Why the rest stays open

A router's certificate does not allow it to give orders, and views are not signed. So control cannot tell a lost delete from one that a hostile router has made up, and asks no router that has a certificate.
[Notes in the cold store](erased-readings-show-after-recover.md) covered most such orders, but were undone. Signed views would cover all, and were not tried. `TestAnOrderThatOnlyARouterWithACertificateKnowsComesBack` is expected to fail.
