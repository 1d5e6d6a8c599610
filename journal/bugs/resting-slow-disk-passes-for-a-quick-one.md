# A slow disk that rested passed for a quick one

**Found by** `TestGroupsServeOnSlowDisks`, which failed with 7 seeds of 80 once other fixes had changed the simulator's timing. It was not shown on real processes.

**How it showed.** With syncs of 0.7 s everywhere, control's leader gave way while it began a log segment. The election took 5 s on those disks, and writes were refused as `scheme_unsure`.

**Cause.** A disk counted as quick once no write had waited long for 2 s. Control has one entry under way at a time, so its followers had no write at all while their leader stalled.

**Wrong guess.** A [change to the routers' attempts](two-rounds-outlast-an-attempt.md) was blamed first. The seeds failed as often without it.

**Fix.** A disk stays slow until a sync is quick.

**Cost.** After one slow sync, a store with no writes is no heir for a stalled leader until its next sync.

**Test.** `TestASlowDiskThatRestsDoesNotPassForAQuickOne` fails without the fix. The first test then passed with 60 seeds of 60.
