# A damaged replica gave itself up while its sound peer rebooted

**Found by** the tester who checked the record of clients' requests (a model).

**How it showed.** One store came back empty, one with a damaged block, and the sound third 25 s later. By then the second had set its replica aside as beyond mending, so the third was alone, and the group waited for `recover`.

**Cause.** The rule for [an impasse](13-damaged-file-stops-a-group.md) counted the emptied voter toward the majority that must agree. Standing aside is harmless when control then rebuilds the group by itself, but it does not do so with an emptied member.

**Fix.** While a voter is away, an emptied one does not count (`atImpasse` in `consensus/impasse.go`).

**A second bug beside it.** My first test passed on the faulty code, since control had already named a successor on the emptied store, and the old voter then passed for sound. So with one store emptied and the same file damaged
on both others, no impasse was ever seen, and `recover` did not bring the group back. A voter whose store runs another replica now counts as gone.

**Tests.** `TestADamagedReplicaBesideAnEmptiedOneWaitsForItsSoundPeer` and `TestTwoDamagedReplicasBesideAnEmptiedOneCanBeRecovered` in `internal/sim/trial`. Both fail without the fix.

**Cost.** One more field in an answer that only cluster format 2 has.

## Again, beside an old disk

Seed 6169 at `0d6e3ec` declared a loss after ordinary faults. A full store had removed its outdated files to make room for a copy, which then broke off. Its leader came back on an old disk and set its replica aside, while the sound third member was silent for 9 s.
The first two made a majority that lacked a file, so the full store gave up, and the group had to be rebuilt.

The rule above covered only an emptied member. Now a member that is gone counts only if it gave up at an impasse itself. Until the absent voter is back, the group waits, as it would have anyway.
