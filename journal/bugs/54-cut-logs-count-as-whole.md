# Logs that had lost their tails counted as whole

**Found by** the testers of disk faults and of control and recovery (models).

**How it showed.** Each store's last segment was cut short, to before a checkpoint. Each store said that its log was damaged, and yet the groups were rebuilt with no gap. A tenth of the points were missing from complete answers.

**Cause.** The start noticed the loss from a list of files that was newer than the log. The copy's record was made by a second reading, which looked only at the bytes, saw a clean end, and called it sound.

**Fix.** No stream's end counts as known if the log was refused though its bytes show no damage, or if any group's checkpoint lies beyond the apparent end of its stream. The second covers a log that is both cut and damaged earlier on.

**Test.** `TestALogThatWasCutShortDoesNotCountAsSound`.

**Cost.** None on a sound disk.
