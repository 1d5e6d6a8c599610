# With slow syncs no leader was elected, and no write was stored

**Found by** the tester of disk faults. With syncs of 0.7 s on all disks, or on one disk beside one death, every request got 503 for as long as that lasted.

**Causes.** Each was a fixed time where progress should have been judged.

| Where | What went wrong | Now |
|---|---|---|
| Elections | A candidate gave up after 0.6 to 1.2 s, and an election takes up to four syncs | The clock stands still while a replica's own vote is being synced. A candidate that no one has refused waits 4, then 8, then 16 times as long |
| Pre-votes | Their answers waited for the disk, so two replicas often both became candidates | They go at once, since they promise nothing. A replica that is syncing its vote backs no further election |
| Stepping aside | A leader whose write had waited 1 s handed over to a member that was as slow | It hands over only to a member whose disk has been quick for 2 s, and only if the group can commit without it. A stuck leader takes any heir |
| `log_stuck` | It counted a write's whole wait, which is two syncs | It counts the time since any sync ended |
| A router's attempts | Each got 1.1 s, however often it had been too little | A leader that was silent twice in one write gets the whole time of later ones, until it answers quickly |
| A router's probes of a silent group | Each got 0.5 s, so the group stayed dead to the router | One in four gets 3.3 s |
| Control's chores | The renewal of the horizon took the whole pulse, and never let go of the turn | It pauses for 20 ms |

**What did not work.** Doubling the timeout with each failed term alone elected leaders only after 14 to 35 s, and in half of the runs a fast and a slow
replica deposed each other for over a minute. The slow one won, handed over to the fast one, and that timed out waiting for the slow one's vote.

**Test.** `TestGroupsServeOnSlowDisks` in `internal/sim/trial`. Every case that it then had failed on the released code.

**Limits.** A write takes up to three syncs and must be answered within 4 s. So all are stored with syncs of 0.7 s, most at 0.9 s and some at 1.2 s.
Elections and reads work with syncs of 3 s. A sync of over 5 s counts as a hung disk.

**Cost.** A candidate whose request for votes is lost waits 2.4 to 4.8 s in place of 0.6 to 1.2 s, unless another member stands first. A split vote costs what it did.
A replica with a slow disk does not count as covering for the spare, which therefore wakes after a minute.
