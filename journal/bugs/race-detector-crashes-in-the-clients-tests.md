# The race detector crashed in the client's tests

**Found by** a run of `.ci/run`.

**How it showed.** `ThreadSanitizer: CHECK failed`, with no report of a race, in 4 of 96 runs on a busy machine.

**Cause.** It matches Go's open issue 78156. By the runtime's source, the timers of a `synctest` bubble share one context of the detector, which two threads can then use at once.

**Fix.** The client and `intake`, whose tests use bubbles most, run under the detector with `-cpu 1`. It then crashed in none of 240 runs of the client's. The tests and their limits are unchanged.

**Cost.** The detector goes by the order that the code guarantees, so it still finds races on one thread, but it sees fewer schedules. `tcp`, `api` and `front` each have a file with bubbles and keep their threads. They have not shown the crash.
