# A follower of an old release gets abridged entries, and loses their points

**Found by** CI's `rolling-upgrade-keeps-edits-labels-and-registers.py`, within an hour of `174c86b2`. It was never released.

**How it showed.** In a cluster with stores of `4c6f07b7`, 1 to 13 acknowledged readings of each meter were missing from complete answers, in 8 runs of 8. The parent commits passed.

**Cause.** A follower asked for abridged entries with bit 10 of its remark's word. That bit is unused in `8f602b28`, but the releases before it set it when their node is at ease.
A new leader took that for a request, at any format. The old follower logged entries of a type that it does not know, and left their points out.

**Fix.** The request is now bit 32 of the remark's queueing time, which no release has set. Having the leader check the format too would not have covered an old program that starts in a cluster at format 6.

**Test.** `TestAnEarlierProgramsRemarkAsksForNoAbridgedEntries`, and the script.

The glossary, its bit and that test have since been [removed](../bytes-sent.md#measured-on-separate-machines-and-removed).
