# How does a live majority go on after a power cut?

**The problem.** Three waits needed an operator, or control, though most of each group ran: one of three bare nodes dead after a power cut, a dark zone where only two zones had witnesses, and stores that restart while control is down. Earlier entries prove that the survivors alone cannot rule out one old disk. So something else must be asked, and the cold store is there. Both designs had been turned down for what they cost, and that cost is now accepted.

## The cold store as a standing witness

| Nodes outside the group | List | Why no other |
|---|---|---|
| None | The cold store | Beside the members, two of those would store a record without it, and a proof would need three answers of which only two are left |
| One, in a member's zone | The cold store | A proof needs both of two |
| Two, of which one is in a member's zone | Those and the cold store | |
| Three, or none in a member's zone | As before | A failover needs no cold store |

It stands in only while it works, and not if its URL names a host in a member's zone. No setting says in which zone it is otherwise, so the manual must.
The cost: a member and the cold store that fail within about 10 s stop the group until either is back. Today's wait ended only with an operator.

An exchange was four requests in a row, and had to end within 1 s. At 0.27 s a request the cold store was thus no witness. It is now three, and has 1.3 s: a failover makes two, and routers hold writes for 3.5 s.

**What failed.**

- Leaving out the first listing also makes three. But it is what shows a leader that a rival's record of the same number is there, so it goes beside the check of the bucket's mark instead.
- With requests of up to 0.3 s, a failover refused writes after 3.4 s. The second follower's turn came while the first was still storing its term, and they split the vote. A candidate now answers no pre-vote during its first attempt at the cold store.
- The next schedule failed likewise. Routers' calls were all waiting, so the new leader got none, took itself for unreachable and gave way. It no longer does while its record is on the way to the cold store.
- `deploy/kubernetes.yaml` lost all three witnesses with its routers' pods. Only a list with no router in it survives that, and then each failover of the usual small cluster would depend on the cold store. The routers have volume claims instead.

## Notes of fences

A fence stands alone only once the cold store has a note of it, and a store whose view is past its notes may pledge. `model/deposits.pml` holds with that, and fails if the fence comes first.

| Attempt | Outcome |
|---|---|
| Note only a fence that must stand alone | Three directed tests misplaced a point. In each, all of a group's stores come back on old disks. The lack of deposits had guarded against that, though it is beyond the promises |
| Note every fence, and wait only for one that must stand alone | Chosen. Those tests hold, and no other scheme waits for the cold store |
| Name a note by its threshold | Dropped on reading: the view file is saved at a revision, when the horizon is still below the threshold, so a sound store could have waited |
| Name it by the revision of control's view | Chosen. The next revision has the scheme, or none does |

Control asks for the wait only if fewer than two of the group's stores are up. Just after a second store fails, a change is therefore refused until control has noticed, about 3 s later.
When the cluster moves to another bucket, each store leaves a note in the former one, so that an old disk which looks there waits. It tries for a minute, since that bucket may be gone.
That alone was the first design, and left a hole in the guard against one old disk: a bucket that is away for that minute and returns. So a lone fence is also noted in the former bucket, unless that answers that it is no longer the cluster's. If it is gone for good, the range waits for `recover`. That still left a disk from before two moves, which [Former buckets](former-buckets.md) closes.

## Tests whose demand changed

| Was | Is |
|---|---|
| A range leaves a group with no majority while the cold store is away | It waits, moves once the cold store is back, and needs none with two fences |
| Two of three nodes refuse nothing if the cold store fails as the third does | They refuse nothing if it failed 20 s before or 10 s after. If both fail at once, either one's return is enough |
| In the trials, three bare nodes must wait for an operator after a power cut that kills one | They must not |
