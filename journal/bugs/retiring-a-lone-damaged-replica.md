# Retiring a lone replica with a damaged file stopped its group

**Found by** the tester who checked the record of clients' requests in the last round. With `--replicas 1` and one flipped bit, writes and other reads went on until the store was retired. Then every request got 503.

**Cause.** The replica took its empty successor for a peer to mend from, so it closed its state and never opened it again. It also went on answering probes.

**Fix.** A replica counts as alone until another member votes or has logged something (`Alone` in `consensus/copy.go`). A leader whose state is closed fails probes.

**Test.** `TestALoneReplicaWithADamagedFileServesWhileItIsBeingReplaced` in `internal/sim/trial` fails without the fix.

**Still so.** The successor cannot copy a damaged file, so the retirement waits for as long as the group needs that file. The group serves meanwhile.
`test/known/lone-damaged-replica-never-retires.py` shows that.
