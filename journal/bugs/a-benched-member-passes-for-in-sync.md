# A member that was kept out of sync passed for being in it

**Found by** the simulator, with seed 750000091 at `37932b25`: "retiring c3 took over 1m0s".

**How it showed.** One store's syncs were slow for ten seconds. Sixteen seconds later every leader reported a record of all its members, so the trial cut the power and killed another store. Four groups never came back, and so could not give up the dead member.

**Cause.** The slow store had fallen late up to twelve times, which keeps it out of sync for 30 s. `7d2c3e63` had made `Witnessed` overlook such a member, so that a cluster on noisy hosts could be settled. But that flag is also the only sign that a power cut can spare any one store. The four groups had two members in sync, and rightly waited for the dead one.

**Options.**

| Option | Outcome |
|---|---|
| Undo the excuse | A cluster with one noisy host is never settled, and a rolling restart never starts |
| Take the member back sooner | Each of its stalls holds up all writes again ([spare-time](../spare-time.md)), and a shorter gap remains |
| **Report the two facts apart** | Chosen. `Witnessed` is exact again. `Benched` counts for `settled`, and status shows it |

**What remains.** For those 30 s a power cut that kills a second store needs `recover`. The release had the same gap, and called the cluster unsettled meanwhile.

**Tests.** `TestAGroupSaysThatItKeepsAMemberOutOfSyncAfterASlowSpell` and `TestAMemberThatStallsEveryFewSecondsSeldomHoldsUpWrites`.
