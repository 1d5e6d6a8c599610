# Has a leader lost time, or is it offered more?

## The problem

A stolen core held writes for 6 to 19 s, and a slow link for 7. Both had been [cured](spare-time.md) on quiet machines. Yet at the onset of a surge, leads moved that should have stayed.
All three came from one rule: a full leader passes a group only to a member that has idle time.

- Upkeep takes all idle time for minutes, and so do other programs at the lowest priority. In a trace, the heirs had 57 to 88% to spare at that moment, and bid 0 to 7% for over three seconds.
- At a surge's onset the heir's idle time is a second old, and looks like room.

Delay and spare time cannot tell the two apart. A leader's **output** can: one that has lost time or its link stores less than it did before its callers began to wait, and one that is offered more stores more.

## The scenes

They are in the simulator, on `drawPeak`'s three or six stores with scattered ids, and a tenth of a core of upkeep for each lead. The stores are 80 to 86% busy. One then loses 75% of its core, or keeps 30 to 70% of the uplink that it needs.
The overloads are the seeds of `TestGoodputHoldsThroughAnOverload`. All rows have the [mended probe](bugs/a-slow-follower-is-sent-its-backlog-many-times.md).

## A stolen core

| A full leader is failing if | Longest write, s | Seeds that refused writes | Overloads that moved a lead after their first 3 s |
|---|--:|--:|--:|
| Never, as before | 1.8 to 6.8 | 8 of 8 | |
| Its groups store under 80% of the usual | 0.53 to 0.96 | 0 of 24 | 6 of 32 |
| They propose under 80% of the usual bytes | 0.59 to 2.8 | 4 of 24 | 0 of 48 |
| They store under 80%, and propose under 110% | 0.53 to 0.96 | 0 of 24 | 1 of 48 |
| **That, and the heir has 45% to spare** | 0.53 to 0.96 | 0 of 16 | 0 of 59 |

I had expected the points stored to be enough. But a surge's first calls hold up their own commits, so for half a second the leader stores less. What it proposes falls too late on a stolen core, since credit lets the calls come.
The 45% is from the traces: a stolen leader's heirs had 42 to 100%, as the senders wait for it, and a surge's had 38 at most.

Each group judged by itself left a second group behind for 2.9 s in one seed of 24, so the node's groups are summed. Any other leader now waits half a second before it makes the leads less even.

**What is left.** Two of 60 further seeds waited 1.3 and 3.2 s. In one the victim's ticks came late, and in the other the heir took its own link for choked.
With live work of 75 to 80% and no upkeep, 5 of 16 seeds waited 1.0 to 3.5 s, and three refused writes. Before, 7 of 8 waited 1.2 to 8.4 s, and six refused. The two survivors are then nearly full.

## A slow link

In the simulator the leader gave way in time, and the election failed. Each failure left the group to a random timeout.

| Cause | Cure | Effect |
|---|---|---|
| Entries that trickled in ended a candidacy, or lengthened the voter's log | Two followers that both doubt the leader drop its late messages | Worst of 24 seeds: 2.5 s and refusals, then 1.2 s |
| Both followers backed each other, and split the vote | The lower id goes first | One seed went from 1.2 to 0.6 s |
| The heir lacked entries, and the other follower waited | That one stands at once | Not timed by itself |

The tie was first broken by the order of turns. Two members that had restarted each saw itself first, and control had no leader for good. A trial caught that.

**On real processes that was not the bug.** They were `tools/failover/run.py` on four cores, with 0.9 to 1.1 million points a second, and two or three programs that each copied a store's cost on its core.
A queue of 700 or 800 kB kept the link's delay at 0.1 to 0.3 s, so no follower doubted the leader. Other work of the lowest priority came and went on the same cores, so the runs are not alike.

| Build | Longest write of each run, s | With a stolen core 20 s before |
|---|--:|--:|
| Before any of this | 7.5, 4.1 | 2.4, 3.7 |
| All of the above | | 2.4, 5.1 |
| A link also counts as choked on a busy node whose output has fallen | 3.6, 11.4, 12.2 | 1.4, 10.8 |
| **A leader that is late for 0.7 s, and both proposes and stores under 80%, gives way to any member whose own writes are prompt** | 2.9, 1.5 | 2.2 |

With other programs on the cores, every node had 0 to 20% to spare at half the load. No link can then be told from a full core, and the third row never acted. The last asks nothing of spare time, and the leads left after 0.8 to 1.4 s.
A member that had lately been short of time also claimed a delay of a second, and took nothing from a choked leader. Its bid counts now.
Two of the last three runs refused some points, so the goal of 1 s is missed. Credit shrinks on a full store, which keeps the leader's delay near the 150 ms at which it counts as late.

The next thing to try is a sign that needs no spare time: a choked link holds up what the node *sends*, which a full core does not. A follower could report that, less what its other peer's messages wait.

## Taking a lead back

A store asked for its leads while it was still being fed or copying in other groups. Only a replay held it back, and only beside a leader with 30% to spare.
These are the 90th percentiles in the 16 s after a return from 8 s away, in ms, over eight seeds of each fault with no upkeep.

| It waits until it has caught up everywhere | A pause | A kill |
|---|--:|--:|
| No | 142 to 373, mean 263 | 202 to 429, mean 308 |
| Unless the leader is starved | 160 to 356, mean 233 | 161 to 389, mean 249 |
| **Unless the leader has under 20% to spare** | 185 to 384, mean 269 | 188 to 299, mean 243 |

The middle row is the best here, but it fails the test of [feeding](feeding.md): a leader with 14% to spare can never feed three groups, so it must first be rid of one. The kept rule gains nothing that shows after a pause.
Most of a return's cost had been the probe. Before that was mended, one seed of four refused writes for the rest of its run.
The wait ends after a minute, since a copy may take hours or never fit, and control may have named the store because routers cannot reach the leader. A backlog of flushes counts only once it holds up the log.

On 107 machines, a slow host that had given way as failing took its lead back after each probation, and held all writes for about 2 s each time. It now needs 20% left, as one that was short of time does, for eight minutes after the probation.

## Not kept: going on without a member that reads late

`74a855c5` takes a member out of sync if it is short of time, and reads its messages 50 ms late and three times later than a majority. Over eight seeds each of a pause, a stolen core and a stall, most results were the same or within the noise.
One stolen core went from 10 to 2.5 s, but that run had taken another course before the fault. Each member that is out of sync widens the [wait for proof](../docs/promises.md#waits-for-proof) after a power cut, so a host that loses 10 to 25% of its time is still waited for.
