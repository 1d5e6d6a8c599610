# Pledges and control's start without timers

## The problem

Four timers stood in for proof. A store that had just started pledged after control had had no leader for 4 s. Control that had just started went on after 1.5 s, 10 s or a minute, the last two if most routers vouched for it.
Two scripts showed points that were acknowledged under a scheme that had ended, but both put back most disks. We first took the matter for one of disasters only.

That was wrong. Reading the protocol for *one* old disk gave this: two stores of a group and a router are cut off, control moves a range with a fence from the third store alone, and that store comes back on an old disk on the other side of the cut.
Its peers "vouch" for it, since they have followed control and have no newer view. `TestOneOldDiskCannotForgetAFenceThatItGaveAlone` misplaced a point on the old code. So the peer's word, which we had counted as proof, was none.

## Fences and pledges

| Option | Outcome |
|---|---|
| Only remove the 4 s | Leaves the case above |
| Every fence from two stores | Safe with no rule for starts, since a pledge comes from all three. But a range could no longer leave a group that has lost its majority, which is promised |
| A lone fence also at the group's witnesses, read at a start | With three stores the witnesses are mostly control's nodes, which are down whenever pledges matter |
| Pledge only once control has confirmed the view | Safe and simple, but one restart during a long outage of control refuses writes until control is back |
| Deposits (chosen) | The last, with a second proof |

A store cannot know that it gave no lone fence, and its peers cannot know either, unless it had promised them not to. A deposit is that promise, with a copy of the pledge. It is made when control falls silent, and withdrawn when control is back.
While one is out, the store's fences need a second store. Deposits are kept only in memory, so no old disk brings a withdrawn one back, and each change names the version that it replaces, so a late message does nothing.
In a healthy cluster this costs two calls for each peer after a start, and a fence still takes the first answer.

"Has seen four pulses" was no proof either, since control may hold a fence from the store's last process and use it later. The store now takes a confirmed view and waits for one more horizon.

Four things that we did not expect:

- Rolling restarts without control failed at first. A store waited 4 s for control's members to judge its disk, so the next one restarted before deposits were made again. Only nodes that share a group now get that long.
- They still failed on 6 of 16 seeds. The restarted store pulled a peer's old horizon, took that for control's pulse, and gathered no pledges while it led. Now none of 60 fails.
- A read asked for pledges once, and then waited for control alone. It now asks again until its time is up.
- A store that is not proven must not even show its standing pledge. For a write that is harmless, but a read takes it as a list of all that has ended.

What waits now: a store that has no deposit with a running peer pledges nothing until control is back. That is one which restarts with all its peers, or was not running 2 s after control went. A store that has restarted and not reached a peer cannot fence alone, so after a power cut that kills two of three, the range stays until `recover`.

We landed that on an argument by hand, and modelled it afterwards, in `model/deposits.pml`. The argument had three holes, all during a change of members, and no simulated seed had met one:

| Hole | Cure |
|---|---|
| A member that has left still holds a deposit, and proves a store whose old view names it. The checker found this one | A proof by deposits carries its revision, and lapses when the group's members change |
| A store fences alone while a leaving member leads the group with the store's forgotten pledge | It must have withdrawn from leaving members too |
| One report from an old disk lets a new member fence too low. We had kept a newcomer from being one of two fencers, which only narrowed that | The reports of two older members |

The first model had not ended after 27 million states. Leaving out all that can only hold the observer back brought it to 1.8 million, with no violation, and each of nine weakenings fails.
It has one change of members. A newcomer still goes by one report once both other members have been replaced, since it could otherwise never fence.

## Control's start

With witnesses, one old disk cannot take control's log back. Its wait at a start is only for the disaster in which all its disks were put back, as from snapshots of its machines. We kept it, since going on forks every store.

Two demands clashed. Take control on three of four stores, and one router. A power cut that kills the fourth store must need no operator. Putting back the other four disks must not go on. To the nodes these are the same.

| Option | Power cut | Put back |
|---|---|---|
| Routers vouch after 10 s (before) | Writes after about 22 s | Forks |
| Most stores outside control | Waits for an operator | Waits |
| Most nodes outside control, routers too (written, not kept) | Waits, or goes on with a second router | Forks with a second router |
| Go on, and have the late store salvage | Goes on | Reads lack points in silence meanwhile |
| The cold store counts as a store (chosen) | Writes within 15 s, the test's limit | Waits |

The cold store was the one disk that was not put back, and it knew too little: manifests come every five minutes. A store with the control role now keeps the number of the newest scheme there, within about a second.
Control needs half of the stores outside it, and all of them if the cold store knows a later scheme. The note is best effort, because a scheme must not wait for a bucket.
So a scheme is still forgotten if it was never noted, all of control's disks are put back, and the stores that know it stay away. That needs a disaster and a second fault. Without a cold store, the power cut needs `recover --control`.

## Witnesses' files

A register is written whole to each of two files in turn. That is one sync for any number of groups, where a rename takes two, and it needs no room on a full disk. The price is that one damaged file reads as the state one write earlier, which counts as the one old disk.

A witness that is down is dropped at once, even with no replacement. We had expected to wait, as for replicas, but a change costs one log entry, and a dead sole witness stops a group that would go on with none.

Two first choices were wrong. Filling a list with control's nodes gave three stores and a router a majority of witnesses that fail together, so a list now takes one of them beside other nodes.
And five members with three of their own as witnesses waited after a power cut that killed one of the three, since none counts itself. All five are witnesses now.
