# Seven bugs at the edges of failover

Each has a test in the simulator that failed before its cure.

| Seen | Cause | Cure |
|---|---|---|
| With syncs of 0.6 s, 4 of 32 seeds refused writes | A refused line needs two rounds of up to two syncs. Every 15 s the log also synced its folder for a new segment, on the leader and the follower | The next segment is made in the background. In the end 0 of 100 seeds fail |
| With syncs of 0.55 s, no scheme could change | Control waited 0.5 s for a fence, and each new attempt needed a new sync | It waits 1.25 s for a store that is known to work |
| Reads said `lost` for some seconds when a store that was given up returned | Its log ended in a write that only it had. After a rebuilding, any such entry was declared first and salvaged afterwards | If nothing shows that it was committed, it is salvaged first, and declared only if that leaves something over |
| A full store removed its files before it had newer ones | It went by the leader's word. With the third store away, the leader's disk was then the only copy | It asks the others, and waits until a majority has committed more. So a group that depends on a full disk may now wait where it once went on at that risk |
| A rebuilt group had no leader, on seed 5000026023 of `7f2323ec` | Its only member's disk was found to be old before the member had run. Control rebuilt again only if that member's own copy was set aside | A disk that has forgotten the member counts too |
| A test with two old disks stalled on some seeds | Control's own copies were from before a change of its members. That wait is right, but status said to bring back a majority, which was running | Status names `recover --control`, and the test's operator obeys it |
| The hour for which a jump of the clocks must last began again, on 2 of 40 seeds | A report spent a second on control's dead leader, and then brought the new one a clock that was 1.002 s old | Each attempt reads the clock anew |

## Wrong guesses

- I looked for the refusals on slow disks in the routers' credit and in the leader's gathering of calls. Listing the waits by their start showed that they came every 15 s.
- I took the 1.002 s for the test's clocks being apart, and landed a rule to allow for that. The failure came back with the next change of the random numbers, and the clocks turned out to be equal. That rule has gone.
- For the returning store I first meant to treat its entries like any tail that a new leader replaces. But what is left over of such a tail is dropped without a word, and after a rebuilding it may have been acknowledged.

## One that was [fixed later](learner-ahead.md)

On seed 11029 of `ca99f268`, after ordinary faults, a group never elects a leader. One voter's replica is gone, and its replacement is still a learner. That learner has one entry more than either remaining voter.
A proof from all members takes the longest log among their answers, the learner's too, so neither voter ever counts as whole. Leaving out the log of a member that has never voted should end the wait. That changes the in-sync rule, and has not been modelled.
