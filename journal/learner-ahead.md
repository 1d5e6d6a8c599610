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
| Leave out members that vote in no membership | Not built. The seed's learner votes in a pending one, so it would still count |
| Leave out every peer that takes itself for a learner | Unsafe. When two voters become three, an entry can be committed by one follower and a newcomer that has not heard of its promotion. The model then loses it, if the leader had not synced it and the follower's disk goes back |
| Leave it out unless it, the asker and other learners are a majority of a membership in its log | Chosen. Any other majority has a sound voter, which is asked |

## The model

The new check `electable` fails if a proof demands a log that only a learner has. The old rule fails it.

| Scenario, with late syncs | States | Checked |
|---|--:|---|
| A member is replaced | 2,692,087 | Safety and `electable` |
| The same with one write (run once, 166 s) | 52,240,738 | Safety and `electable` |
| A fourth member joins | 3,437,964 | Safety and `electable` |
| A third member joins | 1,863,896 | Safety |

## What is left

- A group that grows from two voters to three can still wait, since the learner's log must count there. So can one that grows from
  one to two. The cure would be to let a voter fetch that log, or to promote through a joint membership.
- `electable` is not a proof of progress. In particular, it says nothing of a removed voter that is ahead.
- With two bad disks, which is outside the promise, a learner's log no longer holds back voters that lack a committed entry.
