# Credit lagged behind a surge

**Found by** running `TestGoodputHoldsThroughAnOverload` on 900 seeds.

**How it showed.** In the first two seconds of a surge through five routers, a modest write waited for up to 1.13 s, though no lead moved.

**Cause.** A store with time to spare grants a wider span and a higher floor of credit. It judged that by its last second, so it went on granting them for about a second after it had filled.

**Fix.** Credit follows the lesser of the last second's spare time and that of the last 0.3 s.

**Test.** `TestAnIdleStoresCreditIsGoneHalfASecondAfterItFills`. Of those seeds, 39 have five routers and large requests for one group each. Their longest modest waits had a mean of 646 ms, and two were over 1 s. They now have 543 ms, and none is.

**Cost.** A burst of a store's own, such as a collection of garbage, lowers its credit sooner.
