# How many cores does the whole fleet need?

## The problem

The goal was 40 M meters and their heatwave on three cores, for 30 minutes, with every gate met. The only run of that length predated [the new window](words.md). It needed five cores, at 882,000 points a CPU-second, and had a late window.
Runs of 100 s on three cores [had kept up](traffic-rows.md), but they do not seal. A longer one on three cores [did not](after-the-seal.md#memory).

## Four cores

This is one run of `bcc1604`, with the command in the `docs/benchmarks.md` of `0e7b62a`. Builds and tests ran on the other 24 CPUs and on the same disk. That disk had no room for everything,
so the cold store and one of the three stores kept their files in memory. A write still had to wait for one real sync. Memory was not capped.

Every gate was met, at 999,277 points a second for each core, and 1,130,000 a CPU-second. The worst window was the first, in which every meter is new, with a p99 of 222 ms. The next worst had 146.

The servers took 1.8 to 3.6 cores outside the heatwave, and 2.5 to 3.65 in it. So three cores are too few by about a fifth at the peaks.

## Where the time went

These are shares of all the servers' samples, in two profiles of 20 s.

| Stage | At 8 minutes, with a seal under way | In the heatwave, between seals |
|---|--:|--:|
| The router parses, places and makes sheets | 16% | 23% |
| Stores answer queries | 17% | 20% |
| The router answers queries | 6% | 5% |
| Receiving frames, with the leader's check | 13% | 14% |
| Applying | 10% | 13% |
| Sealing | 10% | Under 2% |
| Flushing | 4% | 5% |
| Go's scheduler | 5% | 4% |
| The router reads requests | 3% | 3% |

The kernel had 30% of the samples, spread over those stages. Queries are a quarter of the whole, where [a run of 100 s](write-budget.md) had made them an eighth: they have more files to read once the window is full.
A query then costs about 1.3 ms. Totals of 100 meters are 5% of the queries, and about a third of their cost on the stores.

## What we looked at, and left alone

| Idea | At most | Why not |
|---|--:|---|
| Not counting a body's lines before it is parsed | 1.3% | The count charges a sender for many short lines. It is also the first touch of the body on that core, so we expect the parser to pay most of it instead |
| Loading the Bloom filters of a query's runs ahead | 1% | It is below what alternating runs can show |
| Keeping the memory of a stage's small index | 0.2% | The same |

None was built. No function of ours has over 3% of the samples, so the missing fifth would take a change of design, such as [merging runs before they are sealed](small-queries.md#wrong-guesses-and-what-is-left).

## Scattered ids

The same program and method, with `--scattered` and five cores, also met every gate: 799,422 points a second for each core, and 896,000 a CPU-second. The worst window had a p99 of 196 ms.
The heatwave took 3.3 to 4.65 cores, so four would not have done. The stores held 85 GB, against 62 with regional ids.

## Going cold, which failed

With the default retention, nothing goes cold in 30 minutes, though the goal includes that. So a third run, of `e1d8e96` with regional ids on four cores, had `--hot-retention 20m`. **It does not count.**
Its audit was clean, no point was refused for good, and no query failed.

| Seconds | What happened |
|---|---|
| 0 to 20 | Two late windows, of 344 and 435 ms, while every meter was new. The first run had passed there with little to spare |
| 1,020 to 1,240 | The heatwave took 3.4 to 3.9 cores, where the first run had taken 2.5 to 3.65 |
| 1,240 to 1,500 | The cores were full, and from 1,370 s every window was late. Waits rose to 15 s, and queries waited up to 90 s |
| 1,500 to 1,650 | The heatwave was over, and the queue drained in a minute. Overdue work, at most 72 s behind, kept most windows late |
| 1,650 to 1,800 | No late window, on 3.7 to 3.9 cores |

The run does not tell two causes apart. Going cold adds summaries, and [sends queries to the bucket](after-the-seal.md#time). But the same load was already dearer before any point was 20 minutes old.
Other work on the machine may explain that, since the write path had not changed between the two programs. There was no time for a fourth run.

Resident memory rose from 12 GiB to 24, with each store at about 8, and fell to 12 again by the end. [Waking the resting replicas](after-the-seal.md#memory) explains about 7 of those 12, and stores did give way 24 times,
which cannot help when they share their cores. We took no heap profile, so the rest is not explained. The processes had no memory limit to keep to. Whether they would have kept to one of 4 GiB a core is untested.
