# What small requests still cost

## The problem

Collectors' traffic on one-core nodes stored 0.43 M points a CPU-second, and the goal was 0.8 M, or 1.86 times as many. **It reached about 1.45 times.**

A trace of one store showed about 155 system calls and 45 switches of thread in each beat, of which about 20 calls moved data. So about half of the cost follows the number of beats, and not that of points.

Unless a table says otherwise, runs had 16 stores and 6 routers with a CPU each on a machine that ran nothing else, 800,000 points/s on 8,000 connections, and 150 queries a second. They are short: 2.4 M meters every 3 s, with a late window
of 3 minutes, and the servers' time counted from second 10 to 19. That overstates flushes, so compare figures only within a table. Every audit, of a sample, was clean.

## The result

| Build | ns a point | Median wait, ms | Worst p99 of 10 s, ms |
|---|--:|--:|--:|
| `d5497f8` | 3,029; 2,878 | 37 | 164; 86 |
| [Records](records.md), the new window, and a loop that leaves out needless rounds | 2,486; 2,318 | 36 | 82; 83 |
| … and every second beat for leisurely senders | 2,025; 2,130; 1,963 | 58 | 149; 110; 157 |
| **… with two threads again, as kept** | **2,160; 1,987** | 58 | 142; 161 |

The middle rows ran one thread. Scattered, shuffled and jittered lines took 2,814 ns. Sixty routers at 2.7 M points/s took 2,400, before the change for them below. Both goals were 2,000, on longer runs.

What binds is flat. A router takes about 730 ns, of which the one `send` of each answer is 150 and reading the request 110. A processor that has slept comes back with cold caches, so parsing and placing take twice as long as in a benchmark.

## Every second beat

A collector that flushes once a second does not notice 20 ms more. A sender that waits for each answer would lose half its rate. So a router takes the longer step only while 31 requests in 32 are small and follow a rest
of 320 ms on a connection that it knows, and no sender comes back within a step again and again. That saves 15%. The longest read also rose, from 50 ms to 83 and 95, and I did not find out why.

## Calls off the beat

These two ran on three busy CPUs, in ns a point.

| Traffic | Cause | Change | Before | After |
|---|---|---|--:|--:|
| 24 routers and 6 stores, with senders that rest about 150 ms | Each router leaves the beat now and then to measure its senders. Of many routers some always have, and each of their calls was an entry | A crowded leader holds those calls too | 3,064; 2,727 | 2,276; 2,429 |
| 16 connections with large, scattered requests | Quicker stores let the senders rest, so the router left the beat. They were too few for a part of it | A step needs only 2 requests, if it is within three quarters of the senders' rest | 1,154 | 782 |

So a faster store had made the second cluster dearer than the release. Two calls in flight in place of eight gained nothing more, in this row or in a closed loop.

## Fewer, larger groups

One run of each, before the new window. The second had `want` at 1 in the planner's `grow`.

| Groups on 16 stores | ns a point | Switches a second, stores | CPU-seconds of a store: leaders | The least busy |
|---|--:|--:|--:|--:|
| One for each store | 2,586 | 13,000 | 1.9 | 1.8 |
| One for each three | 1,947 | 9,500 | 2.5 | 0.4 |

That saves up to a quarter of the time in all, and would nearly meet the goal. But a third of the stores then do a third more work each, so the same machines carry a quarter less before the first is full.
A store's data would also lie on two peers and not up to six, so it could be refilled from a third as many disks; I did not time that. Not adopted.

## What failed

- **One thread on a calm node of one core** ("daemon: run one thread on a node of one core while it has time to spare"). It nearly halved the switches, and a first single run showed 6% less time. The repeats above show none. Removed.
- **Using short log segments again** ("wal: use again the segments of a log that is busy but does not fill them"). A sync that overwrites takes 115 µs, and one that grows the file 175. But a short segment kept the size of the spare that it took,
  and with a cut link the log filled disks of 200 MB for good. Removed.
- **Writing and syncing in one call** took 155 µs on average against 143.
- **`GOGC=400`** took 2,705 ns against 2,586.

## The other rows

Rows of `tools/traffic.sh`, one run each, with the servers on three busy CPUs. The first two lines had 3 M meters every 3 s for 20 s, which is too short to seal. All audits were clean. Only `gzip` missed the gate, at 256 ms.

| Thousand points a CPU-second | Rows |
|---|---|
| 1,130 to 1,520 | `regional` 1,518, `ids-10` 1,414, `batch-20000` 1,318, `fields-64` 1,295, `jitter` 1,272, `scattered` 1,262, `secure` 1,233, `connections` 1,160, `replays` 1,133 |
| 840 to 1,030 | `shuffled` 1,021, `gzip` 967, `ids-96` 892, `decimals` 847 |
| With other work | `backlog` 1,055, `sealing` 765, `resend` 739, `cold` 683, `all-new` 677, `reads` 385 at 4,000 queries a second |
| With a store killed, or the fleet tripled | `kill` 1,171, `reshape` 1,141, `twice` 1,237 |
| Collectors, on 6 stores and 2 routers | `collectors-secure` 514, `collectors-mixed` 465 |
| Small requests at a low rate | `batch-100` 441, `batch-1` 12 |

On two CPUs that were offered 3.5 M points/s, `overload` stored 2.57 M and `storm` 2.43 M.

Long ids and decimals pay for their bytes at every stage. Inflating gzip takes 276 ns a point, which is three times as long as parsing and placing it.

The generator needs 110 µs for a collector's request, most of it in `net/http` and the kernel. On one CPU it alone caused waits of seconds at 800,000 points/s, so the report now says when it is short of CPUs.
