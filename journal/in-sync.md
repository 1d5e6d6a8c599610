# In-sync members and witnesses

## The problem

Raft assumes that a member never forgets. With one store away, two acknowledged some points. All stopped, and one of the two came back on an older copy of its disk, with the store that had been away.
They elected a leader, and a read said `complete` with 0 of 2,900 points. With syncs of 0.6 s, 100 of 100 acknowledged values were replaced and no loss was declared.
Marks, and the anchor's second round, could notice this afterwards, if the right node returned. Both gave up after a length of time.

## Options

| Option | Outcome |
|---|---|
| After a cold start, wait for every voter | Every power cut that kills a store needs an operator. A voter that was only cut off can still elect with an old disk |
| Witnesses that a candidate seals and reads, with a rule for who may win | Safe in the first model. It changes Raft's elections, needs witnesses for every election, and left changes of members open |
| Hold back only the answer, as the anchor did | An entry that is committed and applied but not acknowledged could still be lost, after reads and catalog edits had acted on it |
| **Three gates around an unchanged Raft** (chosen) | See below |

The first two were on paper and in a model only. The idea that made the third simple is that only a replica which has just started can have forgotten anything. So all the reading moved to the start, which gives the
replica a term and a log position. It then votes as if its log reached that position. Elections need no seal, and a candidate only has to leave its term where a voter that forgets will find it.

- **The gate** caps the acknowledgments that Raft sees, so *committed* itself means "on every in-sync member". Nothing above consensus changed, and the anchor went.
- **Quorums.** A write needs ceil(N/2) witnesses and a read the rest plus one. With N = 0 that is plain Raft plus "ask both peers at a start", with no special case. Two witnesses are better than one.
- **All voters can stand in for the witnesses,** so dead witnesses alone stop nothing.
- **An emptied witness needs no rule.** Its answer does not count, and leaders repeat their records every 5 s.
- **Witnesses change by an entry in the group's log,** like members. A source that the record names holds that entry, so it leads an old disk to the new list.
- **The operator's command is the existing rebuild,** so consensus has no waiver.

After a record is stored, acknowledgments from before it must not count: one may be from a member that has since gone back and read the older record. We first meant to commit an empty entry for that. It costs a sync,
and could deadlock behind Raft's flow control, whose window the capped acknowledgments keep full. Followers now repeat a round number, which costs one round trip.

## The model

`model/insync` has 13 scenarios with 38 million states in all, and 22 weakenings that each fail. It takes 50 s on five cores. One run of the exchange of a member with two records held too, in 140 million states and ten minutes.
Cases have two or three terms, so this is no proof. It leaves out a member whose disk is known to be lost, and the record that new witnesses get before their entry, which only tests and trials cover.
A learner's shorter proof holds in it, but so does a weakened one that needs no majority, so the bounds are too small to show what that condition is for.

It found a hole in our design within minutes. A starting member did not ask a voter whose removal it knew to be committed. That voter may not know, and can still be elected with the forgotten vote.
Our first cure had such a candidate tell the remaining voters of its term, and the model broke that too, by letting it lead. It is now asked until the next change is committed.

## What the trials found

None of these lost a point. Each was a wait that nothing justified.

| Stall | Cure |
|---|---|
| A leader died just after proposing new witnesses, who had no record yet | They are offered one first |
| A store died in an idle group, and the witnesses 10 s later. The next write could not drop it | An absent member is dropped after 1 s even if it holds nothing up |
| With all syncs at 0.6 s, the three members took turns at being late: 40 records in 25 s, and writes of 3.4 s | A member may also lag by twice what a majority takes. No records, and 2.7 s |
| A store that was paused for 250 of every 280 ms kept coming back in. Doubling its probation failed on the one seed tried, and a penalty for each late tick on 7 of 16 | A penalty for each time that it falls late, of up to 30 s. 0 of 24 fail |
| A node answered no question while it set its replicas aside, which takes most of a minute on a slow disk | It says at once that they are lost |
| A group was founded on one store that was dead and one that was restarting | Control rebuilds a group that stalls before it is live. That twice declared a false loss, for the rebuilding and for a former member's copy, until both knew that such a group has no points |
| A leader that reached only one follower could store no record, and so neither commit nor hand over. Writes were refused for 68 s, where it had been 8 to 12 s | After a failure it has its followers try too. That gives 4 to 8 s. Stepping down would have stopped reads whenever the witnesses are really dead |

One trial in 200 declared a loss. An old disk had caught up unnoticed, and a control member exposed it only at its next start, in the very power cut in which another disk went back. A node had stopped asking
control's silent members for its mark once it ran. It now asks until they answer. A mark that returns late still costs a replica that has long been whole, so "one at a time" lasts until all who saw the old disk are back.

We took "slow syncs and a dead store refuse writes" for the anchor's price. Without the anchor, 121 of 350 writes were still refused. The cause was that a leader held calls until one of three entries had its answer. It now holds them for
100 ms at most, and refuses 0 of 480.

## What it costs

Three alternating runs on 32 cores, before and after, in thousands of points for each second of CPU. The host stole the processors in the first run.

| Traffic | Before | After | Worst p99 in 10 s, before | After |
|---|---|---|---|---|
| Collectors | 179, 365, 366 | 361, 350, 369 | 7 s, 73, 78 ms | 79, 89, 134 ms |
| Large requests, scattered ids | 758, 868, 817 | 880, 801, 817 | 100, 56, 57 ms | 59, 68, 57 ms |

So throughput is the same within the noise, and the tail may be a little longer, since a write waits for the slowest of three disks.
The longest wait of one sender that writes every 10 ms, with six stores as processes on a shared machine, in four faults of each kind:

| Fault | Before | After |
|---|---|---|
| A follower is killed | 26 to 120 ms | 11 to 30 ms |
| A follower is paused | 70 to 82 ms | 123 to 152 ms |
| The leader is killed | 25 to 133 ms | 49 to 126 ms |
| The leader is paused | 1.13 s | 1.13 s |

A member was at first late after two ticks, and a paused follower then cost 219 to 301 ms. In the simulator a planned stop costs 19 to 22 ms on 20 seeds, where the anchor's tick made it 38 to 113 ms.

The price in availability is in the [promises](../docs/promises.md#waits-for-proof): a restart beside a dead peer can wait, and so does a member that fails together with most of its witnesses.

## Two old disks

A leader now has every committed entry, so a tail that it replaces was never acknowledged. Such a tail is still salvaged, but no longer declared lost if it cannot be. That used to need an operator after a plain power cut.

This gives something up. If two disks go back at once, to just before a write that the third does not know to be committed, that write looks exactly like one that only its leader logged before a power cut.
No record differs, since no member was out. Where its points have since been given other values or gone cold, they are dropped with no declaration, unless a router or a mark shows the loss.
Waiting for the third store would make every power cut that kills a store wait. Declaring every such tail raises false alarms after ordinary faults. A second round for each write did not help either, while all three were up.
A cluster with no witnesses waits for the third store anyway, and loses nothing.
