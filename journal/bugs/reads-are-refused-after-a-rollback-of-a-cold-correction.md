# Reads are refused after a rollback of a cold correction

It came from the wait that [an earlier fix](09-all-disks-put-back.md) added.

**How it shows.** A cold point is corrected, and all stores are soon put back to before that. The group's reads are refused for 3 beats, which is 15 minutes at the defaults.

**Cause.** The bucket has a manifest with an import that the group lacks. A history that short may be a copy of the cluster that still runs, and only its next manifest would show that.
A router's last acknowledgment ends the doubt for a write, but a cold correction has none.

**Failed attempt.** The leader declared a lost import at once. The bug's script then held: the read gave the old value, and was not `complete`.
But in a test with the cold tier's rig, a copy at the same site imported and kept running, and the original then asked to declare a loss that it did not have. That test passes without the change.
A false loss stays until an operator accepts it, while the refusal ends by itself.

**Not tried.** Giving a commit of cold points a stamp that routers repeat, as they do for writes. That would end the wait whenever the router survives, and changes the log's receipts and a message.

**Fix.** Answers have since got a third state. If the other history has only imported, the group answers during the wait, and calls the time of those imports `unverified`. Reads of other time are exact. That also ends the refusal after `recover --drop` of such a correction.

**Test.** `test/fixed/reads-are-refused-after-a-rollback-of-a-cold-correction.py` and `reads-are-refused-after-a-choice-of-orders.py`.
