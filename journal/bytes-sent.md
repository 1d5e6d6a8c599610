# Which bytes need a store not send?

## The problem

On [separate one-core machines](where-the-time-goes.md) a byte costs about 4.8 ns at each end, and a packet 0.107 ms. Sending took up to 2.4 times as long as computing. The goal was half the bytes for each point, and most were said to be copies of files.

## The count

Nodes now count what they send by its purpose, and `tools/steady` prints that. These are bytes for a point, from three stores with large requests, before any change.
The log's row is from the run at real speed. The others are from one sped-up run of each kind, with 8 and 5 million meters, in which points go cold. Copies are two thirds of the new files.

| Bytes a point | Regional ids | Scattered ids | Scattered collectors, short windows | Messages for a million points |
|---|--:|--:|--:|--:|
| Entries to two followers, with acknowledgments and heartbeats | 17.5 | **34.0** | 34.5 | 310 to 730 |
| Copies of runs | 7.5 | 8.0 | 8.7 | 20 to 35 for all copies |
| Copies of histories | 0.3 | 0.3 | 3.5 | |
| Copies of blocks: sealed, and merged twice | 13.5 | 17.0 | 19.3 | |
| The rest of the calls for files | 0.8 | 1.1 | 0.7 | |
| Uploads: each block's mirror, and summaries | 8.4 | 10.2 | 9.9 | Not counted |
| Answers to writes and reads, and reports | 0.2 | 0.2 | 0.3 | 135 to 310, and one for each page |
| **All** | **48** | **71** | **77** | |

The messages are those of the runs at real speed, at 1.4 and 0.6 million points a second. The log's follow the beat and not the points, at about 440 a second from three stores. [Heartbeats](entries-off-the-beat.md) cease while entries flow. The third column's run shared its cores, and missed the gate.

So files are most of the bytes only over a point's whole life. `heat-scattered.plan` ends before any merge, and there a store sent 47 B a point, of which the log is 34. A scattered point's 17 B in a sheet are, by our count, 9 for its id, 3.6 for its values, 2.5 for its time and 1.4 for its partition.

## The options

A byte that is not sent saves 9.6 ns between separate machines, and about 1 on one machine. Costs of making a file are from [the steady state](passes.md#the-steady-state).

| Option | Saves, B | Costs on any machine, ns | Verdict |
|---|--:|--:|---|
| **A follower keeps a glossary of ids, and restores each entry** | 16.2 | 48 | Built, and [removed](#measured-on-separate-machines-and-removed) |
| The same for regional ids | About 5 | The same | A tie. Ids under 6 B a point go as they are |
| **Late points' times get a column of their own** | 1.9, and 1 more from the router and in each log | 0 | Kept |
| A log with no ids | 16, and 9 in each log | Less than none | Not built. [A lost table would lose points](words.md#ids-numbers-or-both) |
| The follower that applies writes its own runs | 4 | 40 to 47 | Not built: a tie, and a loss on one machine |
| It seals its own blocks | About 4 | 90 | Not built |
| A follower makes both merges itself | About 4 | 62 | Not built |
| A resting follower copies only just after a seal | About 2 | 0 | Not built. It would replay five minutes of log in place of 45 s |
| The glossary has each meter's partition too | 2.8 | | Not built. The leader would need 4 B a meter for each follower |
| No mirror of merged blocks | About 4 | Less than none | Not built. Repairs take their files from there |

Only the two that were kept were built and measured. A copy of a file is about the cheapest way to get it, even on those machines.

## The glossary

A sheet already names each meter by its id and by its leader's number. The leader keeps a bit for each number that it has sent a follower, and leaves out the ids of a sheet whose bits are all set. The follower codes them again, holds the whole entry against the leader's checksum, and logs it.
Every log therefore has the bytes that it had, and salvage, replay and the guard against an old disk know nothing of this.

The two sides never agree on their state. A follower that cannot restore an entry drops it, and Raft sends it again. Only an entry's first sending is abridged, and any second one clears the leader's bits. So progress does not depend on the glossary.
We first planned an epoch in each remark. That rule needs none.

A follower asks for abridged entries with one bit, which also makes a rolling upgrade safe. It does not ask a leader on its own host, nor while its node's meters take over a third of their limit.

## What each change gains

These are `tools/steady -only fleet -brief -queries 0`, with the programs side by side on four cores of a busy machine. `-apart` has stores act as on separate hosts. Each cell has the log's bytes, and then all servers' ns, for a point.

| Traffic | `c9341f7b` | Stragglers (`e3d2cbbc`) | And the glossary |
|---|--:|--:|--:|
| Regional, 14 million meters | 17.5; 535, 582, 582 | 15.5; 536, 582, 583 | Not used |
| Scattered, 6 million | 34.0; 885, 846, 846 | 32.2; 885, 853, 843 | **16.0;** 972, 935, 915 |
| Scattered and shuffled collectors, 5 million, one run | 36.4; 1,330 | | **19.3;** 1,456 |

The stragglers also took what is written to disks from 39.7 B a point to 36.7. The glossary takes 24 B a meter on each follower for ids of 19 B, and resident memory rose by 55 B a meter.

The first glossary had a length before each id, so each look-up waited for the one before. With the lengths beside the places, one move takes a whole run of ids (`b2636352`). `BenchmarkAnEntry` restores a point in 11 to 13 ns, from 15 to 21, and a shuffled one in about 40 as before.

Then `8f602b28` and `b2636352` ran alternately on a quiet 32-core machine, with four cores for each cluster. The second has the round's other changes too, and a stale profile for the compiler. Every audit was clean.
The command was `wattshed bench --meters 3000000 --interval 1500ms --late-window 90s --max-delay 60s --batch 5000 --heat-for 0s --duration 45s --queries 50`.

| Thousand points a CPU-second | `8f602b28` | `b2636352` |
|---|--:|--:|
| Regional | 1,429, 1,616, 1,621 | 1,562, 1,560, 1,535 |
| Scattered | 1,337, 1,486, 1,499 | 1,480, 1,441, 1,424 |
| Scattered, as if apart | 1,329, 1,496, 1,538 | 1,376, 1,353, 1,331 |

So the glossary costs 45 to 51 ns where bytes are cheap. By the fit above it saves 155 between machines. That was reckoned, and proved three times too high. Hosts on a fast network with cheap bytes pay the cost, and gain only room on their links.

## Against the goal, with the glossary

| Bytes a point | Before | After |
|---|--:|--:|
| Scattered: the log alone | 34 | **16** |
| Scattered, before any merge, as in `heat-scattered.plan` | 47 | About 29 |
| Scattered, over a point's life | 71 | 53 |
| Regional, over a point's life | 48 | 46 |

**The log is halved with scattered ids. The whole is not.** What is left is four forms of each point at 2 to 4 B, each sent two or three times. By the table of options, none of those is cheaper to make than to send.

## The steady state on one machine

The other goal was 1.1 million points a CPU-second, from 939,000. **Nothing was gained.** On one machine the glossary is off, and the stragglers are a tie.

We profiled the fleet at 14 million meters three times, and the sped-up run at 8 million once. The fleet's samples are these, and the goal needs 15% of the whole.

| Part of the fleet's run | Share | Its largest piece |
|---|--:|---|
| Applying, twice | 22% | 1.7%, a miss of the cache for a meter's cell |
| System calls and waking | 19% | 1.9% |
| Copying and clearing memory | 3% | 0.3% |
| Collecting garbage | 1.4% | |
| Parsing lines | 9% | 1.9% |

Sealing, merging and summaries are as flat. In the sped-up run a third of the queries' time is in the router, and a quarter is system calls, as [before](small-queries.md). We saw nothing that would give 1% for less than a new design, and changed none of it.
That run met the gate at a fifth of the fleet's size, with a worst p99 of 184 ms. It was not run at full size.

## A wrong turn

Four small clusters on four cores, to save time, fell a minute behind. Their late window is 15 s, so their points turned into annexes, and those counts of bytes were useless.

## Measured on separate machines, and removed

`035f565d` ran with the glossary and without, in turn on the same hosts. The heatwave is 140 s of `heat-scattered.plan`, and the figures are the stores' means.

| | With | Without |
|---|--:|--:|
| MB sent a second | 6.6, 7.1, 7.0 | 11.7, 11.4, 11.6 |
| Computing, % | 16.1, 16.9, 17.2 | 14.2, 14.4, 15.4 |
| Sending, % | 23.1, 24.3, 24.5 | 26.3, 25.9, 24.4 |
| Bytes of memory a meter | 424, 430, 430 | 372, 369, 377 |
| `main.plan`, once each: computing; sending, % | 29; 30 | 25; 30 |
| … its worst window after a store is killed | 20 s | 1.2 s |

So a byte saved is worth 2 ns at each end, not 4.8, and on the hosts where bytes cost most the glossary is a tie at best. With collectors it loses, probably since their meters are shuffled and miss the cache.
The run of `main.plan` with it was of `57ab2f21`, so it also lacks some fixes to how leads move. In it the slowest host took over a group and could not keep up.
The glossary had also [lost points in an upgrade](bugs/old-follower-gets-abridged-entries.md) within an hour of being written. `c835c407` removes it, so **a store sends at most 5% fewer bytes than before, and not half.**
