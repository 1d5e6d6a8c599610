# Why did five faults miss their goals?

[The table at the peak](failover-at-the-peak.md) left five misses, and no logs. The rig now prints when each election was won, and in which phase writes were refused.
Four processors cannot hold the full load. So I looked for causes with an eighth of the meters over an eighth of the link, and with stores built without
optimization, which a quarter of the load keeps half busy.

## A slow link with collectors

I had three guesses: that the generator was too slow to drain its backlog, that the other members were too busy to be given the lead, and that the leader never saw
its own trouble. A full-size run showed the third. Its leader gave way after 17 s, at a delay of 172 ms, to members that claimed 3 and 35.

A collector waits for each answer. Once all of them wait for the choked store, its queue stops growing, and its delay stays near the limit of 150 ms. The real
wait builds up in the collectors. In a small run the delay was 118 to 196 ms, and even the quickest round trip queued for 46 to 114 ms. On the sound stores that was at most 6.

| Option | Outcome |
|---|---|
| Routers report how long points waited for credit | Not built. The wait is in the collectors, where routers cannot see it either |
| A lower limit on the delay | Not built. Sound stores at the peak often reach 100 ms |
| A late leader with processor time to spare gives way to anyone | Not built. Between distant sites the lead would keep moving to idle members |
| **A standing queue on the node's link counts as late** | Kept. In the directed test the longest wait fell from 2.6 s, and growing, to 0.6 s |

The limit on that queue was first 50 ms. One full-size run in three still waited for control to move the lead, so it is now 30. [The whole table](#the-whole-table) has its runs.

**A second cause let the choked store win again.** Its messages come in bursts. A follower granted a pre-vote, heard the leader again, and then ignored the vote.
The candidate's term deposed the leader all the same, and all three waited for Raft's random timeout. A follower now answers any candidate that has had its pre-votes.
By itself, in 120 simulated faults, that cut the three longest waits from 1.20, 1.67 and 1.73 s to 0.80, 0.85 and 0.87.

## A cut zone

Polling `/ready` showed the cut-off router failing it at 0.33 s, passing again at 0.76 s, and failing for good only at 1.3 to 1.7 s. Any answer from any group cleared its alarm,
and the store in its own zone gave three kinds with no majority: to routine probes, that a page was pending, and that a query was dropped. The simulated tests of this
had no reads. I first left out only the dropped queries, and the new test then found the pending pages.

Answers to queries now clear no alarm, and a router in doubt asks for a majority with its routine probes. By itself, at 0.5 M points/s, that cut the longest waits of three cuts
from 675, 1,643 and 1,596 ms to 678, 817 and 670. The price is that a false alarm on a router that only reads lasts until its next good probe.

## A stolen processor

A store with a third of its processor keeps up for 5 to 19 s by putting off its background work. That work then falls overdue and takes from the writes, which wait for up to 0.9 s until the store gives way.
So the late window comes late, and does not last.

I had guessed that relief found no taker, since it needed a member under half busy, and a robbed store seemed only 76% busy. Both were true in a small run, and are mended, but the full-size runs show no clear gain.
Giving way as soon as the processor is taken, before any write is late, would cure it. I did not build that: on a shared machine every store looks robbed.

## Refusals at a kill

Two runs with no kill refused 29,000 and 41,000 points as `overloaded`, none of them in the last 20 s before the fault or after it. That leaves the start of the load, when every meter is new.
A kill with stores 70% busy refused nothing, and its longest write took 274 ms. So the kill was very likely not the cause.

## A refill

With stores 81% busy before the fault, the survivors were 89% busy, and writes waited 2.4 s. That is a lack of processor time, and I changed nothing.

For the low rate I suspected that copies lost their floor after one slow write, or mistook a busy source for a full link. Traces of every chunk in two small runs showed neither.
Each set of three groups waited about 5 s for its first large chunk. They then had only some tens of megabytes each, which end before [the link's rate](uplink.md) has risen, and whose newest files only the leader has.
Those costs would not matter to a full group, but no full group has been copied. What fills the 5 s was not traced.

## Full size

`f6cdc6b4` and `9c3061c9a` in turn, with three rigs side by side on 32 cores. Stores were 45 to 76% busy, and the host was noisy in all but the last run. Each figure is the longest write in ms.

| Fault | Before | After |
|---|---|---|
| A link of 106 Mbit/s, collectors, 2.3 M points/s | 8,359 and then 9,182; 2,145; 5,658† | 956†, 985, 3,076 |
| A zone, scattered ids, 3.2 M | 1,718; 1,616; 802 | 906, 823, 736 |
| A stolen processor, the same: its first 10 s | 996, 236, 201 | 750, 455, 238 |
| Its next 10 s | 424, 653, 610 | 222, 882, 298 |

† The generator had been seconds behind before the fault. All audits were clean. In an earlier attempt at higher rates, three of four runs met my time limit and printed nothing.

## The whole table

Three runs of `tools/failover/table.sh` at `6bf61875`, with four clusters side by side on 32 cores. The host held the processors back for 29, 6 and 29 s in all. Data was in memory.
`465f08aa` and `ffe45d9b` later changed how a returning follower is paced, and the table was not taken again.
[Benchmarks](earlier-figures.md#failover-and-repair) has the longest writes. All ten audits that finished were clean.

Each cluster met four or six faults in a row, to fit the time. That was a mistake for the last four: one bad fault spoiled those after it, and a run that timed out lost all its figures.
Those four ran with a change of scheme every 5 s, which by itself made no window late.

| Fault | Scattered ids: p99 in the second 10 s, ms | Collectors |
|---|--:|--:|
| Slow link | 103, 102, 102 | **1,345**, 40, 45 |
| Pause | 100, 86, 84 | **453**, 45, 47 |
| Slow syncs | 177, 104, 87 | **1,443**, 54, 44 |
| One-way cut | 79, 87, 103 | 56, 50, 55 |
| Zone | 96, 99, 100 | 61, 53, 51 |
| Kill | 81, 172, 96 | 76, 78, 44 |
| Stolen processor | 135 | **11,473, 2,049, 6,144** |

- **The longest reads** over the first six faults were 1,116, 736 and 808 ms with scattered ids, and 769, 707 and 725 with collectors.
- **Refusals.** Those six runs resent 38,000 to 426,000 points that were answered `unavailable`, which I take to be the cut-off router's. One had 21,816 answered `overloaded`, none of them in a fault or after one.
- **The lower limit on a queue works.** The choked store gave way after 0.6 to 1.9 s in all six runs, and none waited for control. Four still missed the second. In the collectors' first run the survivors were 76% busy, against 54% in the next, and stayed late through three faults.
- **Five one-way cuts cost under 230 ms,** where earlier ones cost 662 and 825. I do not know why. That store had given up its groups 90 s before, and may have led no busy one. Trust the higher figures.
- **Repair,** from the store's start until it was ready: 992 MiB in 5 s, 1,393 in 9, 1,428 in 11 and 2,192 in 23, with no late window. With a backlog or just after one, 1,138 took 20 s, 1,727 took 30, and one was not ready in 40.
  Nor was the replacement with scattered ids, whose survivors were 96 and 98% busy, with a p99 of 416 to 1,354 ms. Two one-core stores have no time left for a copy at that load.
- **A kill of all nodes** came next. Collectors waited 11.3 to 11.5 s for an outage of 10, and 3.0, 5.1 and 1.4 s in the fourth window after it. The generator sends its oldest points first, so this does not show how soon a live point would be taken.
  With scattered ids, writes waited for up to 94 s, a million points were answered `overloaded`, and 113 queries failed. The other two runs had not ended some 70 s after their load did.
  Stores that were full before have nothing to drain a backlog with. The rig's late window is 45 s, so such a backlog also turns into late points, which cost more. I kept no logs to confirm either.

### A stolen processor with collectors is not mended

No election was held in 30 s, in any of the three runs. As with the slow link, the wait builds up in the collectors. In a trace of a small run, the store knew that other programs had its processor, and a member at ease was ready.
But its delay was 58 to 155 ms on average in each second, under the limit of 150 in most ticks, while the collectors fell 10 s behind. An operator can end it by stopping that store.

I tried the slow link's cure: a store whose processor is taken counts a delay of over 75 ms as late. That is one condition in `contender.decide`, and was never committed.
At 0.67 M points/s on a busy machine, with eight programs on the core, the longest writes were 8.4, 6.5, 8.9 and 6.4 s with it, and 10.5, 9.6 and 11.4 without. So it is no cure.

A trace of the last run shows why. The store's delay was only 22 to 46 ms, and it took itself to be at ease. The rig runs twenty times as fast, so a collector flushes every 50 ms, and falls behind once its answers take that long.
No sound limit on a store's delay is so low. A real collector flushes once a second, so the rig very likely overstates this miss, and the collectors' slow recoveries too. That is not measured.
The next step is to run this fault at the real pace, before changing the store.
