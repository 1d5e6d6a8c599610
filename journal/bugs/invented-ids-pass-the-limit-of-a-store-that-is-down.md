# Invented ids passed the limit of a store that was down

**Found by** the tester of limits, and the one who followed the others' leads. Both are models.

**How it showed.** While a store of 300 MiB was down, its groups took six times the ids that it could hold. It then took 450 to 672 MiB at each start. After a restart of 15 s beside such a sender, known meters were refused whenever their range moved.

**Cause.** A leader counted only the followers that it heard, and a replica applied its log whatever that took.

**Fix.** A silent member's last word holds until it is replaced, the tables on the leader's node have shrunk by a tenth, or a late window has passed. Going by the group's own table, as at first, left the other groups closed for good, which a tester found. And a follower whose tables would not fit rests: it logs and votes, and copies checkpoints, until they do.

| Also considered | Why not |
|---|---|
| The leader estimates the silent store's fill | It knows only its own group. Dividing the room among the groups refuses real meters at a sixth of the limit if one group is hot, and not dividing it overshoots as before. A new leader knows nothing |
| Control publishes that estimate | It needs a new field in the view, comes seconds late, and fails while control is down |
| Rest only once the leader's size is heard | Built. At its second start the store replayed its own checkpoint first, and took 381 MiB. A follower now waits for that word |

**Test.** `TestAStoreAtItsLimitOnMetersGoesOnCountingWhileItIsDown` and `TestAStoreThatItsGroupsHaveOutgrownReturnsWithinItsMemory`. Both fail without the fix.

**Cost.** A follower that starts replays up to a second later, if it hears no leader. A store that had room when it left is not protected from the ids, only from their memory: until they are late, its groups take no new meter, not even one that moves.
An outgrown replica still wakes if its group has no leader.
