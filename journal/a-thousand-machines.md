# A thousand machines

## The question

`full-small.plan` has a fifth of the stores. With [a write front](write-front.md#starting-narrow) and [a cold store in parts](cold-store-parts.md) it gave a clean audit and no failed query, and 19 of its 31 windows met the gate.
But its front could have only 45 groups, and fell back to all of them at the tripling.

Two things need the full size. Does the front carry the tripling when it has room to widen? And do 870 idle groups, whose leaders change at a zone's cut and return, disturb control or the routers on a network where each packet costs time?

**1,000 machines could not be had.** The pool refused any cluster of over 500. So `full-half.plan` asks the same questions of 402 stores, whose front has room for 100 groups.

## 500 machines

One run of `808eec77`, with routers of two cores and a cold store in 12 parts. It stored all 1.47 billion points on time, and no query failed. The cluster formed in 10 s.

| Seconds | What happened | p99 of each 10 s, ms |
|---|---|---|
| 20 to 170 | The heatwave began, a router paused, control's leader was killed, and then 11 stores | 153 to 242, and once 281 |
| 170 to 190 | A store of the front had been paused, and resumed | 402, 475 |
| 190 to 220 | A zone was cut off | 1,539, 1,765, 213 |
| 220 to 240 | It returned | 786, 547 |
| 240 to 270 | A store of the front lost half its core | 192 to 223 |
| 270 to 330 | The whole fleet tripled its rate, to 8 million points a second | 320 to 718 |

**The front does carry the tripling, but not within the gate.** It had 16 groups when calm, 24 in the heatwave and 36 after the tripling. Its busiest stores then had no idle time, beside 290 stores with nothing to do. It is sized by its median leader, and the slowest sets the p99.
**Idle groups did not disturb control.** Its busiest member was 26 to 42% busy apart from stolen time. Routers were 70% idle.

**Two of the 22 audits did not finish,** and the other 20 were clean. Each had got a 503 for a cold read. Those two reads and one failed handover were all between one store and one part, whose host resent four times as many packets as any other.
That points to the link, but is not proven. A transfer that stalls is not tried again through the first process, which might have helped. The audits read 250 GB from a store of 33, since each generator's sample touches most pages.

The rehearsal at 180 stores had a p99 of 3.0 s at the zone's return. [Its likely cause](the-fall.md) was mended after this run, and the mend has not been timed with a front.

## The other plans

These ran side by side at `c0b7efa5`, once each, in a pool of 330 machines. Above 256 the pool's network delays a packet to a peer that has been quiet for 30 s, which a failover meets. That also holds for the two runs above.

| Plan | This release | The figure for `4c6f07b7` or just before, on other hosts |
|---|---|---|
| `next.plan`, now with `--zstd` | 13 of 13 windows late, with a p99 of 323 to 1,288 ms before the cut, 3,120 at worst, and 882 at the return. It kept up, which it did not at `f9fab186` | 2 of 13; 1,608 ms |
| `next-scattered.plan` | 13 of 13; 647 to 1,376 before the cut, and 6,088 at worst. It kept up | 13 of 13 |
| `main.plan` | 58 of 58. It stored 4.0 million points a second through the kill, but one generator was 14 to 24 s behind for half the run, and two more at the end. Upkeep was 87 s overdue | At the same time, with six generators and one cold store, five fell a minute behind and gave up. The sixth then kept up |
| `heat.plan` | 120 of 156, with a worst p99 of 1,585 ms and a longest wait of 10.9 s | 8 of 156; 730 ms |
| `heat-collectors.plan` | 111 of 156. The worst were the first five, at 2.1 to 5.9 s | 14 of 156 |
| `heat-scattered.plan` | It kept up through the kill at second 1,000. From the pause at 1,100 it fell behind, and by 1,200 a generator was a minute behind. The store that was emptied at 1,190 had not got all its replicas back by 1,400, so that second's kill took a group's majority. Every request had points for it, and writes all but stopped. Nobody ran `recover`, and two generators had not finished when the machines were given back | 19 of 156; 668 ms |

Every audit that ended was clean. Stores lost 10 to 13% of their time to their hosts.

**`next.plan` and the three of `heat.plan` are worse than the figures of the last release.** I did not run that release beside them, so hosts and code cannot be told apart. On such hosts it has had 13 of 16 windows late.

## What binds

| Limit | Evidence |
|---|---|
| Stolen time on the path of a request | In `next.plan` a call's p99 before the cut was 119 ms, but the busiest router lost 56% of its time, and three generators had twice the median wait of the rest |
| Sending | Stores spend more on it than on computing: 20 to 31% against 12 to 27 |
| No room on a small cluster | In `heat-scattered.plan`, `status` said that a zone's loss would need 117% of a core. While senders were behind, the slowest leader lost 38% of its time and had none idle, and the others were 23% idle |
| Repair on full stores | In that run it had not ended after 210 s, which turned the next fault into an outage |
| The cut's own wait | It is 1.5 to 3 s at every size from 180 stores up, and under 1 s on one machine. Not traced |

Left to try: size the front by its slowest leader, make resent and late points cheaper, and serve live points first within a leader.

## Power cuts

Five stores, two routers and the cold store each had a machine, whose unsynced writes were dropped at every cut. `faultrun load -edits` recorded the clients. From the second run on, the routers' machines also had the cold store's two parts.

| Commit | Cuts: of one machine; all stores; all eight | Lines acknowledged | Result |
|---|--:|--:|---|
| `c8771125` | 3; 2; 3 | 298,835 | Every promise held |
| With the first parts | 3; 2; 3 | 295,191 | Nothing lost or wrong, but [health missed a dead part](cold-store-parts.md#what-went-wrong) |
| `fafe7597` | 5; 2; 4 | 374,058 | Every promise held |
