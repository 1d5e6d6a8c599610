# What does a query cost when memory cannot cache the window?

## The problem

The number allows 4 GiB a core. Every long run so far had been on a machine whose page cache held all 57 GB of files. With cores to spare on 8, I tried the whole fleet on 5, and this time put the
servers under a memory limit of 20 GiB (`b9615b3`).

It held until the heatwave. Then the cores were 4.7 busy, and each 10 s had waits of 180 to 460 ms, twice over a second. The largest item in the profile was new:

| Share of the 5 cores | In minute 5 | In minute 21 | In the heatwave |
|---|--:|--:|--:|
| Queries, on the stores | 3.5% | 17% | 34% |
| Applying | 9% | | 14% |

The leaders' runs were 12 GB, and 7 GB of cache held 58% of them. In the heatwave the cache shrinks to 4 GiB while the runs grow. A meter's window lies in some 25 runs, and the query mix looks up 3,900 meters a second,
which came to 59,000 reads. Of those, 16,000 went to the disk, at about 35 µs of kernel time each. The 4 GiB machines of [the scale runs](scaling.md#relief-that-made-things-worse) probably met the same, though I did not profile them.

## Options

The second and third were run side by side with their controls, once each.

| Option | Result | Kept |
|---|---|---|
| A list of meters keeps its page of each run (`00c9736`) | 100 neighbours: 4,156 to 847 µs. 100 meters far apart: 5,275 to 5,442 µs (`BenchmarkLife/in-order -meters 200000`) | Yes |
| The kernel does not read ahead (`4b46856`) | 22.5 GB read from disk became 5.8, and the queries' processor time fell by a quarter. One meter's p99 went from 40 to 28 ms, and that of a total over 100 from 205 to 243 | Yes |
| Braids: a leader joins six runs into one, as a cache, once look-ups have cost as much as that would (`b1b83ef`) | See below | No |
| Seal on-time points early, and merge the late ones in at the floor | Not built | |

The second row is from `bench --meters 4000000 --interval 3s --late-window 3m --queries 200` under a limit of 2,600 MiB. Both audits then woke the resting replicas, and the limit killed a store in each.

A braid needed no format and no peer, and a damaged one fell back to its parts. It lost twice:

| Share of the CPUs sampled | Queries without | Queries with | Braiding |
|---|--:|--:|--:|
| The short run above, with 2,700 MiB | 9.9% | 7.9% | 4.3% |
| Half the fleet with default settings, on 3 cores and 11 GiB, in the heatwave | 9.7% | 9.9% | 7.6% |

An idle read of one meter did fall from 2.9 to 1.2 ms. But the rule began to pay only when the cache was full, which was when the cores were too. It also took the oldest runs first, and most look-ups are for the last 5 or 15 minutes.
Taking the newest first would save more, and I did not try it, since braiding cost about as much as all the look-ups together.

A second coding of every point is too dear for 500 queries a second. Sealing early would give the same few reads with no second coding, and shrink the window by a third. It changes what a checkpoint holds, how a repeat is found and what
followers copy, so it needs its own round of simulation. It is what I would build next.

## A replay that waited for the disk

The next whole run, on 8 cores and 32 GiB (`ba47c3f`), met every gate on waits: a worst window of 72 ms, and 9.2 ms at p99 for one meter. Then its audit failed. It woke a resting replica, which was still replaying when the 30 s of retries ran out.

A replica that has just opened searches a run for each late point, some 300,000 in a group's 45 s of log. It has never read those copies, so each search waited for the disk, one after another. The same would slow a failover that needs the spare,
and a restart. I reproduced it with one engine whose files were dropped from the cache, which is now `BenchmarkColdReplay`. Single runs with 700,000 meters:

| | ns a point | For a group's 20 M points |
|---|--:|--:|
| Files cached | 310 to 490 | 6 to 10 s |
| Not cached, as at `ba47c3f` | 1,380 and 1,480 | 28 and 30 s |
| … with the kernel's read-ahead, as before `4b46856` | 970 | 19 s |
| … with sieves that count a search by the time it took | 1,300 | 26 s |
| … and a run is loaded whole once its searches have taken as long as that would (`f7671a6`) | 550 | 11 s |

A run of 23 minutes with the fix then passed its audit, in 29 s. I did not record how much of that was the replay, so the margin is unknown.

So the fault was old, and turning off read-ahead had made it worse by half. I had checked that change against queries alone. The sieves were a throwaway edit: making one decodes the whole run, where loading it only reads it.

## Wrong guesses

- That the benchmark's "100 meters" were neighbours. They are neighbours in the audit's sample, 500 apart, so the first option does nothing for the headline. It helps a query that lists a feeder's meters.
- That the followers' copies pushed the leader's files out of the cache. `fincore` showed almost none of them there.
- That the kernel reads ahead only for scans. It also does so next to cached pages, which in a half-cached file is everywhere.
