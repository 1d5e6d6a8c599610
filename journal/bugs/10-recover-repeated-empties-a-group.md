# `recover --group`, repeated at once, started the groups again empty

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** A second `recover` within a second said "No copy is left", and emptied groups that had just been rebuilt from a whole copy. The first command's own output advised it.

**Cause.** Until the survivor reported its new replica, control saw a group with one member that had nothing to show.

**Fix.** A group whose only member is on a store that reports, with the same disk, is starting, and has not lost its majority.
The reverse mistake was beside it: just after a second loss, reports up to 3 s old made the command say "rebuilt already". It now waits until each node has reported again or counts as down.

**Tests.** `TestRepeatingARecoveryAtOnceChangesNothing` and `TestARecoveryJustAfterASecondLossIsNotTakenForARepeat`.

**Cost.** `recover --group` takes up to 1 s longer, or 3 s just after a death. A survivor that is silent for 3 s still counts as missing, as for a first `recover`.
