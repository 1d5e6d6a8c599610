# Where the whole fleet's cores go

## The problem

The goal was 4 M points/s on 8 cores, which allows 2 µs a point with nothing to spare, and twice ClickHouse's points a CPU-second, which allows about
1.15 µs. The stages alone add up to under 0.5 µs. The first run of the whole fleet (`2e039f5` and a few commits more, 8 cores of a busy machine) took 2.3 µs,
and its worst window's p99 was 504 ms.

## What was tried

| Change | What it removed | Entry |
|---|---|---|
| A router's lanes call together | 18% of the servers' time at 3 M points/s | [router-batching](router-batching.md) |
| Columns in a batch, checked only by the leader | The codec went from 12% of samples to 5 to 7% | [line-parser](line-parser.md) |
| Followers copy the leader's blocks | Two of three codings of each block | [block-shipping](block-shipping.md) |
| Memtables by partition, from a pool | Cache misses in the flush, and page faults | [hot-path](hot-path.md) |

The 30-minute run then took 2.37 µs a point on 16 cores, sealing and 500 queries a second included. A 3-minute run on 8 took 2.0.

## What remains

`perf`, at 2.7 M points/s on 16 cores, before sealing began:

| Share of samples | Where |
|---|---|
| 34% | The kernel. Switching to and waking threads alone is 21% |
| 16% | Go's runtime, mostly its scheduler. Collection is under 1% |
| 15% | Flushing memtables, with what that calls |
| 10% | Applying points |
| 9% | Parsing, placing and encoding in the router |

The rows overlap a little. Going from 2.7 to 4.0 M points/s raised the cores in use only from about 6.2 to 7.4 in a short run. So a further point costs under 1 µs,
and about half of the bill is for messages and wake-ups, whose number hardly depends on the load. On this virtual machine, waking an idle CPU is very dear.

Two designs would remove a cost, and neither is built. Followers could copy runs as they copy blocks, which needs flushes at the same log index on
every replica, and would save two thirds of the flushing. A node could handle a whole beat of writes on one thread, from the socket to the log, in place of a task for
each hop.

## Wrong guesses

- We designed for the cost of a point, and assumed that with batches of 5,000 the cost of a message would vanish. It is the larger half.
- We chose 16 cores for the only 30-minute run that there was time and disk for, reading 7.4 cores in use as "8 cannot pass". But wake-ups shrink when cores are busy, and
  a short run on 8 then did pass. A long run on 8, and one on 10, are the next measurements to make.
- Most profiles were taken while other work held the load average above 100, which doubled every figure and hid gains under a tenth. We should have kept a machine quiet from the start.

## A returning store stalled the others

With a store restarted at the peak, clients waited up to 6.4 s in one run of two, though the store led no data group. A leader that feeds a lagging follower reads
its log from disk under the group's lock, up to 16 MB at a time, and the log's own task needs that lock to report a sync. We reasoned our way to that, and did not
catch it in a profile. Reads are now 256 KB, with a rest as long as each took (`43a4516`). In the one run since, the longest wait during the catch-up was 135 ms.
