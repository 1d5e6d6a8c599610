# Why did a group elect no leader while all its nodes ran?

## The problem

Seed 11029 at `ca99f268` ended with a group that had no leader. Printing each proof showed why. One voter was lost, the other two
ended at entries 169 and 174, and the learner that was to replace it ended at 175. A leader sends entries before it syncs them,
so a power cut can leave it behind. Both proofs demanded entry 175, so neither voter backed any voter's log. The learner had its
promotion in its log, did not know it to be committed, and so never stood.

It takes two more things, which I found by failing to reproduce it:

- The group had no witnesses, whose record could have given a proof that asks less.
- The learner must answer before the last voter at every attempt, since an inquiry ends once all voters have answered. With equal
  links the group elected a leader within about a second. The test delays one link by 20 ms.

Restarting all nodes did not end the wait, nor did stopping the learner's node for 10 s. Stopping it and running
`recover --without` did, with no loss.

## Options

| Option | Result |
|---|---|
| Leave out of a proof every peer that takes itself for a learner | Unsafe. When two voters become three, an entry can be committed by one follower and a newcomer that has not heard of its promotion. The model then loses it, if the leader had not synced it and the follower's disk goes back |
| Leave it out unless it, the asker and other learners are a majority of a membership in its log | Built first, as "insync: leave a learner's log out of a proof". It cured groups of three. A directed test then stalled a group of two in 2 of 7 timings, since there the learner's log has to count |
| Let a voter fetch the learner's log | Not built. It would be a second way to replicate |
| **A learner gets its promotion only once that is committed. A proof leaves out only learners that have not logged one** | Kept. Whoever has its promotion knows that it votes, and can be elected. Whoever lacks it has never counted toward a majority |

I had been looking for a cleverer proof, when the fault was a state that need not exist. Holding a message back is always safe, so the
rule that safety rests on became simpler. The price is that each promotion reaches the newcomer a round trip or a heartbeat later.

## A removed voter that is ahead

This is the same fault at the other end. A leader that has yet to sync a removal goes on sending to the leaver, and tells it that the
removal is committed. A directed test stalled a group of two in that way.

| Option | Result |
|---|---|
| Leave out every removed voter | Unsafe. The model loses an entry that the leaver and one old disk had committed |
| The leaver logs nothing after its removal | Not built. A new leader may need its acknowledgment to commit that removal |
| **Leave it out if three voters remain. Outside an exchange, never tell it** | Kept. It then stands for election, wins, and commits its own removal. It takes no writes meanwhile, or it could be ahead again |

## The model

The check `electable` fails if a proof demands a log that no voter has. The old rule fails it, and so does the new one without any of its parts.
The searches for safety hold no message back.

| Scenario, with late syncs | States | Checked |
|---|--:|---|
| A member is replaced, with one write (run once) | 52,228,336 | Safety |
| A fourth member leaves (run once) | 15,892,277 | Safety |
| A fourth member joins | 3,448,686 | Safety |
| A third member joins | 1,863,896 | Safety |
| A third member leaves | 4,815,551 | Safety |

`electable` is checked for a replacement, and for a third member that joins.

## What is left

With two bad disks, which is outside the promise, a learner's log no longer holds back voters that lack a committed entry.
