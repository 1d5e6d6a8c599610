# A lone replica with a damaged run opens a file for each retry

**Found by** the tester of the last check (a model). **Open.**

**How it shows.** With `--replicas 1` and one flipped bit in a run, a sender that repeated one of its points left 2,635 open runs in 5 minutes. No write or read failed.

**Cause.** A lone replica takes a checkpoint after each entry that met damage, so that a replay cannot change that entry's outcome. Each checkpoint makes a run, and runs are not merged.

**Why it stays.** The checkpoint mends a replay that replaced acknowledged values, which is worse. No fix was tried. Taking none for an entry that stored nothing may do.

**Test.** `test/known/lone-replica-with-a-damaged-run-and-a-retrying-sender.py` is expected to fail.
