# Where the whole fleet's cores go

## The problem

The goal was 4 M points/s on 8 cores, which allows 2 µs a point with nothing to spare, and twice ClickHouse's points a CPU-second, which allows about
1.1 µs. The stages alone add up to under 0.5 µs. The first run of the whole fleet (`2e039f5` and a few commits more, 8 cores of a busy machine) took 2.3 µs,
and its worst window's p99 was 504 ms.

## First, cheaper stages

| Change | What it removed | Entry |
|---|---|---|
| A router's lanes call together | 18% of the servers' time at 3 M points/s | [router-batching](router-batching.md) |
| Columns in a batch, checked only by the leader | The codec went from 12% of samples to 5 to 7% | [line-parser](line-parser.md) |
| Followers copy the leader's blocks | Two of three codings of each block | [block-shipping](block-shipping.md) |
| Memtables by partition, from a pool | Cache misses in the flush, and page faults | [hot-path](hot-path.md) |

A 30-minute run at `9e1a387` then took 2.37 µs a point on 16 cores, sealing and 500 queries a second included. A 3-minute run on 8 took 2.0.

## A profile that misled us

`perf` said that a third of the time was the kernel's, and 21% was waking threads. We concluded that messages were the larger half of the bill.

We had attached it to the processes. It then starts and stops a timer at every switch of threads, which is dear on a virtual machine, and charges that to the switch.
Sampling the CPUs instead, on the same load, took Go's monitor thread from 7.9% of the samples to about 2%, and the scheduler from 11% to 8%. On 8 busy cores,
where threads seldom sleep, half of the time was applying and flushing, done three times over. That was the cost to remove.

## Then, less work

Points a CPU-second for 40 M meters on 8 cores, in single runs of 70 to 120 s. Other work shared the machine, and moved such figures by up to a quarter.

| Commit | Change | Points a CPU-second | Entry |
|---|---|--:|---|
| `57ba13d` | | 488 k | |
| Just before `bf8517b` | The third replica rests | 608 k | [resting-replica](resting-replica.md) |
| `c536fe1` | Followers copy runs, and the changes below | 712 k | [run-shipping](run-shipping.md) |
| `5b4e207`, with a store killed | A new memtable, a longer beat, a build profile | 741 k | [memtable](memtable.md), [router-batching](router-batching.md) |

The changes to messages were measured together:

- A small frame on a quiet link is written by its sender, and not by a new task.
- A write is checked by the task that read it, and proposed from the buffer that it came in.
- A follower applies once a tick, and not at every commit.
- Sockets are read with raw system calls. An ordinary one wakes Go's monitor thread whenever the process was idle. For one small query, all processes together took
  1,530 µs at first, 1,340 with the direct writes and overlapped reads, and 990 with this (medians of three).

Two cheap tricks, in three alternating runs of `tools/peers` on a quiet machine:

| | Points a CPU-second, settled | Kept |
|---|---|---|
| `4bd3a47` | 517, 684, 713 k | |
| 64 MiB of untouched heap, so that the collector runs less | 635, 676, 662 k, and a fifth more memory | No |
| The same, built with a processor profile | 708, 714, 729 k | The profile alone |

The profile had given 3% on the hot tier alone, and we had dropped it. Across the whole path, with its many small calls between packages, it gives 6 to 11%.

## What remains

A point costs about 1.3 to 1.5 µs beside ClickHouse, and the profile is flat. In `tools/peers` at `4bd3a47`:

| Share of samples | Where |
|---|---|
| 22% | Decoding and applying, on two replicas |
| 21% | Flushing and sealing, on the leader |
| 17% | HTTP, parsing, placing and encoding in the router |
| 17% | Frames between nodes, Raft, and the leader's check |
| 9% | Go's scheduler and monitor |
| 7% | The log, on three replicas |

ClickHouse does the equivalent of the second row and part of the third, once. Twice its figure needs a further quarter off everything, or a standby that does not apply, which
would make a failover take 10 s.

## An idle read

The goal was half of InfluxDB's 0.75 ms. An empty HTTP request takes 0.18 to 0.20 ms on this machine, and each further round trip between idle processes about 0.1.
A read has two of those: to the leader, and from it to a follower, to learn that it still leads. The leader now reads while it asks, which with the direct writes took a probe
from 0.82 to 0.62 ms. The router could ask the follower itself, beside the leader, and we estimate 0.5 ms for that. A lease would save the same trip, but would put a clock in the argument
for safety. Neither reaches 0.38 ms, so neither is built.

## The first 15 seconds

When all 40 M meters are new at once, the stores touch 0.4 GB of fresh memory a second. This virtual machine gives free memory back to its host, so that took 3 of the 8 cores.
The first window's p99 has ranged from under 100 to 288 ms, and it alone spoiled one 30-minute run, by 8 ms. The next passed by 1 ms. The meter index splits all its segments at about the same size, which showed as
waves of 0.6 cores. Staggering the splits gave no gain that we could tell from noise in two runs each, and was dropped.
[A later entry](fresh-memory.md) puts off 40% of those bytes, and then staggering did help.

## Wrong guesses

- That the cost of a message would vanish in batches of 5,000; and then, from a skewed profile, that it was the larger half. It is about a third.
- We chose 16 cores for the first 30-minute run, reading 7.4 cores in use as "8 cannot pass". Wake-ups shrink when cores are busy, and a short run on 8 then did pass.
- That a collector's next meter is usually in the same partition as its last. In the fleet they are shuffled over about five, and the guess saved nothing. Remembering the way
  through the index for their shared prefix took the look-up from about 3% of samples to 1.5%.
- That sealing on "less than one core" was gentle. All stores seal at the same moment. Half the fleet on 3 cores held for 22 minutes, heatwave included, and then waited over 300 ms.
  A seal now starts on a third of a core.
- Most early profiles were taken while other work held the load average above 100, which doubled every figure and hid gains under a tenth.

## A returning store stalled the others

With a store restarted at the peak, clients waited up to 6.4 s in one run of two, though the store led no data group. A leader that feeds a lagging follower reads
its log from disk under the group's lock, up to 16 MB at a time, and the log's own task needs that lock to report a sync. We reasoned our way to that, and did not
catch it in a profile. Reads are now 256 KB, with a rest as long as each took (`43a4516`). In the next run, the longest wait during the catch-up was 135 ms.

## Five cores

At `0c5003d` the same 30 minutes ran on 5 cores, with the memory limit in force: 882,000 points a CPU-second, and one late window, at second 1,310, whose cause is not known. The run on 6 cores at `9b0a712` had
855,000 and 14 late windows. Four cores were not tried for 30 minutes, since the heatwave took up to 4.6.
