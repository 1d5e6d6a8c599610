# A line that was answered `conflict` was stored after a rollback

**Found by** the fault run, and explained by the tester who checked the record of clients' requests (a model).

**How it showed.** A router's first attempt was logged by a leader that was cut off. Its second met a rival value, and the line was refused as `conflict`. The stores were put back to older disks, and the first attempt was committed.

**Cause.** After an unanswered attempt, every refusal became `unavailable` except `conflict`, on the ground that values never change. They do across a rollback.

**Fix.** No refusal is final after an unanswered attempt.

**Test.** `TestNoRefusalIsFinalAfterAnAttemptThatWentUnanswered`.

**Cost.** A conflicting line that meets a change of leader takes one more request to be refused for good.
