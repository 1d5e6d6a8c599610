# Four writes were answered after 12.7 s

**Found by** `TestEveryPromiseHoldsWhileReplicasRest`, in one run of `.ci/run`.

**How it showed.** Four requests that began at one instant were all answered 12.7 s later, against the promised 4 s. No check of the data failed, and twelve further runs passed.

**Cause.** The test's own process stood still. It gives up on a request after 12 s, so a running one could not have recorded an answer after 12.7 s. It also starts 24 writes a second, and none of those was late. Stopping it for 12.5 s gave the same picture, with 0, 1 and 18 late answers in three runs. Stopping the router gave 207, the first of them timeouts. Why it stood still is not known: other tests shared the machine.

**Fix.** The load notes when a sleep of its own ends over a second late, and the checker takes just that time off a write's. The limit is still 4 s. With that, three runs whose load was stopped pass, and one whose router was stopped fails with 186 late answers.

A model that judged this change showed that it hid a router's pause of 6 s behind a stall of 3 s. A stall now counts only if it began within half a second of the write, or ended within that of its answer. A router that is late during such a stall cannot be seen from the load.

**Wrong guess.** That the router had waited for its disk. Looking for that found [another bug](a-blocked-log-stops-its-node.md), which would have made hundreds of writes late.

**Tests.** `TestEveryPromiseHoldsUnderFaults` plants a stall that explains a late answer, one that is too short to, and one that ends before the answer.
