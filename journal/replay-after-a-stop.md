# What binds after a stop of all nodes?

**The problem.** With stores two thirds busy, live points should be within the gate 10 s after all nodes have started again. That was mostly missed, and nobody knew whether replays, elections or the senders' backlog were the cause.

The earlier script has a million meters that report every 0.75 s, so its replay takes a second and shows little. [The new one](../test/known/long/live-writes-miss-the-gate-while-senders-catch-up.py) has 15 million at 15 s, on three one-core stores that each lead two groups and follow four.
A line for each replica in each second showed where the time went.

| Seconds | What one store did | Needed? |
|---|---|---|
| 0 to 0.5 | Elections. It won two groups for 30 and 130 ms, and passed them on | Yes. They do not bind |
| 0.5 to 4 | It loaded four tables of meters. Two were for the leads that it had already passed on | Half |
| 4 to 6 | Most points of the first entries were looked up in files, since the saved table had run on past the checkpoint | No, and since fixed in the window |
| 6 to 9 | The leaders' replays | Yes |
| 9 to 20 | All four followers loaded their tables and replayed, and the senders got a third to a half of the capacity | Not then, and not the two spares |

The followers' replays were jobs with a weight of 5, so I had ruled them out. But a job yields only between entries, and a slice is billed as 20 ms at most. The first entry takes 800.

## The changes

- A leader that is about to pass the lead on begins no replay.
- A load and a look-up yield within their entry, unless a client waits for the replica.
- A spare rests as soon as the member that is to cover for it is replaying. The price is that its node is not ready until that one has finished.
- A replica that starts counts any backlog as one. With under 256 entries to go, a leader had taken writes that then waited 3 s for its table. This came after the runs below.

| Code | Last refusal of a live write, s | Stored in seconds 10 to 20, M/s | p50 and p99 then, ms | In the next 10 s |
|---|--:|--:|--:|--:|
| Before | 9 | 1.1 | 159, 333 | 151, 317 |
| The first three changes | 6 | 2.7 | 166, 265 | 62, 274 |
| With the window's fix and the routers' later changes, three runs | 6, 6, 6 | 2.3, 2.5, 2.4 | 184, 274; 178, 271; 182, 253 | 187, 336; 68, 332; 142, 304 |

The load is 1 million points a second, and the stores were 70 to 76% busy. The first two rows are single runs, and I did not time the three changes apart. Other work ran on the machine's other cores.

A fourth run, on a later commit and with the machine's load near 300, was worse: 7 of 55 live writes were refused in seconds 10 to 15, and the next window had a p99 of 269 ms.
One run of 4c6f07b7 right after it had no such refusal, a p99 of 283 and 483 ms, and stores that were 62% busy where these were 75%. That difference is not explained.

**The goal is still missed.** The refusals until second 6 are the wait for the clocks after a stop of over 10 s. After that a live write waits behind the old points that its group has in flight, since a group serves its calls in order.
In one run whose routers held those to 80 ms, the two windows had a p99 of 241 and 299 ms, at the same throughput.

## A zone's return, at three times the load

The census of 363 nodes [had collapsed](write-front.md#in-the-simulator) at a zone's return. It did so again in both of two runs: no request was stored for the 14 s that were left.
One simulated point stands for 120 there, but a follower that lacks under 1 MB gets it at once, as live work. So each leader sent what stood for 25 MB in one piece, and stood still for over a second. Leaders then gave way to members that were as full.

With the sizes of feeding divided by 120 too, all of the load was stored and nothing was refused. Waits still reached 1.8 and 2.1 s, on leaders that are 80% busy when calm and whose copies of files are still not scaled.
With a weight of 6, on 6 stores with 60 routers, three seeds had no refusal at the return, and no wait over 0.34 s. So the stall is the model's. That it did not end is not.

## A stall of most stores: open

The census's scene `stall` pauses the stores of two zones for 2 s, when they are about 72% busy. With 30 stores and 60 routers, no request was stored whole in the next 16 s, on both of two seeds. With 6 stores, one seed of two had recovered after 12 s.

Leaders give way as they wake, for a delay that has just ended, and 20 to 37 leads move. An heir then has two groups, and cannot keep up. Every request has points for it and is sent again whole, so the other groups take up to 2.7 times the load, as repeats.
I guessed that the former leader's probation keeps the lead from going back, and let a first probation bid as a last resort. That gained nothing on 6 stores, and was dropped. The next thing to try is that a stop which the followers shared does not count against their leader.

## Do slow followers make the tail?

On 100 machines, members were dropped from sync 322 times in ten minutes, and every commit waits for all that are in. The most that any cure could gain is what a plain majority gains, so I measured that first. It gives up the guard against one old disk.

| 30 stores, 60 routers, scattered ids: p50 and p99, ms | In sync | Majority |
|---|--:|--:|
| Hosts lose up to 50%, in bursts of 8 ms | 176, 291 | 162, 273 |
| Up to 40%, in bursts of 25 ms | 269, 509 | 237, 528 |

A slow host also leads a group, and every request has points for that. So nothing was changed. These are single runs of the census; in a narrow front, where most members lead nothing, the gain may be larger.
