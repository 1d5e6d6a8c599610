# A lone replica stayed degraded for a file that was gone

**Found by** the tester of the fixes to lone replicas (a model).

**How it showed.** With `--replicas 1`, a bit flipped in a run's index, which is in memory too. The run was sealed and removed as usual, and nothing was lost. But the store stayed `catching_up`, and health `degraded`, until a restart.

**Cause.** A file left the list of damaged ones only when it read whole, or when the replica reopened. A lone one stays open.

**Fix.** Each of its checkpoints drops from that list the files that it does not have (`adopt` in `consensus/checkpoint.go`).

**Test.** `TestALoneReplicaIsWholeOnceItsDamagedRunHasBeenSealed` fails without the fix. The tester's script ends with health `ok`.

**Cost.** None.
