# Three seeds of the simulator failed in recovery

**Found by** running 14,000 new seeds. Each was a fault of the product, and no check was changed. A seed takes another course after any change, so each has a directed test.

| Seed | What happened | Cause and fix | Test |
|---|---|---|---|
| 3000101008 | A point in a copy was never served | The store that returned set two groups aside, and followed the leader of the third, where only its last write was missing. That is [04](04-last-write-is-overwritten.md) | `TestTheOnlyCopyOfALastWriteIsNotOverwritten` |
| 105381 | A term was won twice | `recover` listed a group that had been founded 0.1 s before, and started it again. A group that is not live, and whose stores are up, now counts as starting | `TestAGroupThatIsBeingFoundedHasNotLostItsMajority` |
| 106188 | A term was won twice | Control was rebuilt unasked though two of its three members were intact. By reading, one had just started, and named the voters of its checkpoint, since it had not yet taken in the later changes. A replica now does that before anyone can ask it | `TestAReplicaThatHasJustStartedTellsOfItsPresentVoters` |

**Cost.** None.
