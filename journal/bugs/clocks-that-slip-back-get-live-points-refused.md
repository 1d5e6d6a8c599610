# Clocks that slipped back got every live point refused for good

**Found by** the tester of edits, a model. It was a listed exception to the promises.

**How it showed.** All clocks lost 1.8 s twice. Every live point was then `future`, and health was `ok`.

**Cause.** Each step passed for drift, and cluster time followed it. The clock did keep their sum, but used it only once that reached half the late window.

**Fix.** A router doubts any point that is ahead by no more than that sum beyond the usual limit. It gets `scheme_unsure`, and status names the clocks. Counting the meters that are ahead was considered. It needs new state, and cannot judge the first points on an idle cluster.

**Left.** A clock that runs slow together with its monotonic clock leaves no such trace.

**Test.** `TestClocksThatSlipBackGetNoLivePointRefusedForGood`, seen failing without the fix.

**Cost.** If clocks were fast and are mended in small steps, a meter that is fast by that much gets 503s and not `future`, until `accept-clocks`.
