# Which stores may pledge after a restart, while control is down?

## The problem

[Deposits](pledges-on-proof.md) made a restart safe against an old disk, and left three waits that `d5497f8` did not have. While control was down, a group took no new timestamps if all its stores restarted together,
if its only replica did, or if a store started that had stopped before control. All three come from one freedom: a store may fence alone, so that a range can leave a group which has lost its majority.

## Options

| Option | Outcome |
|---|---|
| No lone fences | Removes every wait, and breaks the promise about ranges |
| Record a lone fence at the witnesses, and read them at a start | Not built. It would cover a power cut of everything too. But a range could then not move when the witnesses are lost with the majority, and an old disk knows an old list of them |
| **A peer that sees the store as down vouches for it** | Kept |
| **Deposits are saved** | Kept |
| **A lone replica needs no proof** | Kept. An old disk there loses acknowledged points anyway |

**Vouching.** Each node's record now has the revision at which it last came back up. A fence stands alone only if every peer had seen that revision when the store withdrew its deposit. So a peer whose view shows the store
as down knows that all its lone fences are in that view, and shows a deposit in its name. The peer keeps no state for that. It only needs a view that control has confirmed since its own start, since the saved one may be older than what it has acted on.
My first draft used the revision of the record's last change. That would have taken the lone fence from a store just when it needs it: it reports that it reaches no peer, which changes its record.

**Saving.** Deposits were kept in memory so that no old disk could bring back one that was withdrawn. With one old disk that does no harm: if the holder's is old, the depositor's is sound and needs no proof. To be safe against two as well,
a saved deposit counts only if every peer shows one. A withdrawal counts once the deposit is off the disk, and control's confirmation drops the saved ones. A healthy cluster writes nothing more.

## The model

I changed `model/deposits.pml` before the code. The first version remembered when each peer had seen the store go down, and held in 37 million states and four minutes. Letting the peers vouch at once is the worst case, needs no new variable, and holds in 2.0 million.
Two new weakenings fail. A third, for a voucher that outlives a change of members, did not fail: the model has no change of members after a scheme. The code keeps that rule anyway.
Saved deposits needed no change, since the model never lost any.

## What is left

A store that stops within about 3 s before control or 2 s after it, and starts while control is still down, waits. So do all stores after a power cut, until control is back. Its peers see the same as if it had been cut off with control,
had fenced alone, and had come back on an old disk. It also waits if both its peers have restarted since control went, while it was down.
