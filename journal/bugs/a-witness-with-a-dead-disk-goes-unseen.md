# A witness's dead disk went unseen until a store died

**Found by** the tester of replication, a model.

**How it showed.** The only witness's disk failed, and status stayed `ok`. When a store died later, every group stopped.

**Cause.** Repeated records were answered from memory, so nothing touched the disk until a record mattered.

**Fix.** A repeated record is still answered at once, but is written too if nothing has been for 4 s. A failure shows as `witness_failing`, and control drops the witness.

**Test.** `TestAStoreMayDieLongAfterTheOnlyWitnessesDisk`, which fails without the fix, and `TestADeadDiskIsReportedThoughRecordsAreOnlyRepeated`.

**Cost.** One small sync every 4 to 5 s on each witness.
