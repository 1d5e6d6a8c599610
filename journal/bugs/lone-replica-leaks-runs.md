# A lone replica with a damaged run opens a file for each retry

**Found by** the tester of the last check (a model).

**How it shows.** With `--replicas 1` and one flipped bit in a run, a sender that repeated one of its points left 2,635 open runs in 5 minutes. No write or read failed.

**Cause.** A lone replica takes a checkpoint after each entry that met damage, so that a replay cannot change that entry's outcome. Each checkpoint makes a run, and runs are not merged.

**Fix.** The leader remembers the points that met damage, and answers their repeats `unavailable` before the log (`unread` in `store/lone.go`). Every 30 s it lets one call through, in case the damage has passed.

Taking no checkpoint for an entry that stored nothing would not do: its replay would meet the damage, which sets the replica aside.

**Test.** `TestRepeatsThatMeetALoneReplicasDamagedRunMakeFewRuns` finds 200 runs without the fix. The tester's script now ends with 4 runs and 29 open files.

**Cost.** One atomic load for each call and each entry.

## A backlog of different points

**How it showed.** Each request with a point that met the damage for the first time still cost one run, as the tester of that fix showed. And the damaged run could not be sealed, so no later one was.

**Fix.** After 32 such entries the group [starts again](retiring-a-lone-damaged-replica.md) without the damaged page, as it would have to anyway. The sender's repeats then fill in what that page held.
Refusing a whole span of time instead would refuse late points that can be stored, and would seal nothing.

**Test.** `TestABacklogThatMeetsALoneReplicasDamagedRunMakesFewRunsAndFillsItIn` fails without the fix. The tester's script ends with 1 run and 21 open files, and 15 of its 329 live writes got a 503 during the new start.
