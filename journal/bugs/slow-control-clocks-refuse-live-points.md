# Slow clocks on control got every live point refused

**Found by** the tester of control and clocks, a model.

**How it showed.** While cluster time lagged, or from `init` on, control's clocks were 15 s slow. Every live point was `future`, and health was ok. After a stop of all nodes, clocks that were 70 s slow got every point a 503.

**Cause.** The other nodes' clocks counted only in some states, and only up to a minute. A new leader also took its time away off the live time on the word of control's clocks alone.

**Fix.** No point is `future` at a time that most nodes have reached, in any state. The live time follows those nodes in any state too, and is lowered only on their word. At `init` and after a stop it follows them by any amount, if most routers and a store agree. Status names the dispute.

**Test.** `TestSlowClocksOnControlAloneCostNoLivePoint` draws drift, steps, lags, stops and elections. It fails without the fix.

**Cost.** If most nodes start with fast clocks, scheme changes now wait for that time, even if control's are right.

**What is left.** If control's clocks and the count of time agree, and the others are over a minute ahead, those are likelier to be wrong. Points that bear their time get a 503 until one side is mended.

**A bug of the fix.** Its tester, a model, made most nodes routers with fast clocks. They moved the bound for `future`, and waited for a horizon that rightly never followed them.
The bound now needs the stores too, as the live time does. And a router is ready once an unbroken count of time bears control's clocks out. `TestFastClocksOutsideControlKeepNoRouterFromGettingReady` fails without that.
