# A conflicting line got a 503 as a leader failed

**Found by** the tester of what the journal admits, a model.

**How it showed.** One router stored a value, and the leader was paused. Another router's second value was `unavailable`, and a `conflict` only at the retry.

**Cause.** An unanswered attempt may be stored in a former leader's log, which a rebuilding can bring back. So a conflict was final only if the other value came before the router's last answer.

**Fix.** It is also final if that value came in the same leadership as that answer, and the log skips no term since. Every leader that can have got the attempt then had the same log up to the value.
Had the attempt come before it, the line would now be a repeat, unless an edit has changed the point. Such points keep the old rule.

**Failed attempt.** The first fix searched the log for the attempt itself. It failed in the simulator, probably since the new leader had dropped those entries.

**Tests.** `TestAConflictIsFinalThoughTheLeaderFails`. `TestAConflictWithALaterLeadersValueIsNotFinal` guards the other side.

**Cost.** None.

**What is left.** A router that has had no answer from the failed leader cannot tell it from an earlier one that was cut off and lacked the value. A skipped term may have had such a leader too.
A leader could refuse each call that does not name its leadership. That would cost every router a second round at every failover, to spare a rare retry, and was not built. `test/known/routers-first-conflict-gets-a-503-as-a-leader-fails.py` is expected to fail.
