# Repair crawled under load, and the next kill stopped writes

**Found by** the runs on a thousand machines, and then shown on one machine by the tester of limits, a model.

**How it showed.** On stores that were two thirds busy, a wiped store's groups still lacked their third copy after 70 s. Its files had come in 20 s, and the groups then became whole one at a time, 25 to 30 s apart. A kill meanwhile took a majority.

**Cause.** A learner was [fed](../feeding.md) like any follower that lags: for one group at a time, from spare time, and due only after a minute. And a sender never counted a repair's chunks as overdue, so a full one sent 17 MB/s in all.

**Fix.** A learner whose group would not outlive another loss is due at once, and waits neither for its node's other groups nor for a pause. A sender keeps its own deadline for urgent chunks, at 34 MB/s. Sending the receiver's deadline along would have changed a message for the same effect.

**Test.** `TestABusyNodeSoonMendsAllTheGroupsThatLackAMember`: three groups are whole after 11 s, and after 66 s without the fix. `TestWhatANodeWhoseWritesFillItsCoreStillSends` has the sender's rate.
The trials at the peak did not show the bug, since their files are so small that a learner has no backlog. The case on real processes needs nine quiet cores, and was not run with the fix.

**Cost.** During a repair, feeding and copying may take as large a share of a full store as its writes do.
