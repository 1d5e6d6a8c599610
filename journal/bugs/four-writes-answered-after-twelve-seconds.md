# Four writes were answered after 12.7 s

**Found by** `TestEveryPromiseHoldsWhileReplicasRest`, in one run of `.ci/run`. **Not fixed, and the cause is unknown.**

**How it showed.** Four requests that began at one instant were all answered 12.7 s later, against the promised 4 s. The last fault, a killed store, had ended about 3 s before. No check of the data failed. Other tests and builds shared the machine.

**What was tried.** Twelve further runs of the test passed. The kernel's log shows no pause of the machine at that time. The test's folder, with the nodes' logs, was gone.

**Guesses, untested.** The refusals in two answers give the cluster time of the requests' start, so the delay came after they were judged. The router may wait for a busy disk somewhere on the path of an answer, or the harness may have stalled.

**Test.** That fault run, whose limit is unchanged. Nothing shows the stall at will, so it has no script among the known issues.
