# Traffic shapes, overload and faults

Each row is a run of [`wattshed bench`](../../docs/bench.md) with 3 stores, a router and 2,000 partitions, on a 32-core AMD EPYC virtual machine with one disk.
The audit read 1% of the meters and partitions, and was clean in every run. `tools/traffic.sh` holds each row's flags:

```sh
go build -o wattshed ./cmd/wattshed
SERVERS=0-3 GENERATOR=4-7 tools/traffic.sh scattered gzip
```

Figures are single runs at commit `29e899f`, unless a table says otherwise. Runs are too short to seal blocks, except `sealing` and `cold`. A p99 in
bold misses the gate of 250 ms.

## Shapes

10 M meters with the servers on 4 CPUs, for 75 s: 667,000 points/s, and 1 M/s in the heatwave. The first 15 s, in which every meter is new, count
for CPU time but not for waits. Rows with the same letter ran at once, on CPUs of their own but on the one disk.

| Row | Traffic | Points a CPU-second | Worst window's p99, ms | Ran in |
|---|---|--:|--:|---|
| `regional` | Ids that show the region | 512 k | 20 | A |
| `scattered` | Ids that do not, as in all rows below | 384 k | 97 | F |
| `shuffled` | Lines in random order | 440 k | 24 | A |
| `ids-10` | Ids of 10 bytes | 477 k | 21 | A |
| `ids-96` | Ids of 96 bytes | 392 k | 182 | B |
| `gzip` | Compressed requests | 418 k | 136 | B |
| `batch-1` | 1 point a request; 100,000 meters | 5 k | **390** | B |
| | The same again | 5 k | 16 | Alone |
| `batch-100` | 100 points a request; 4 M meters | 188 k | 19 | C |
| `batch-20000` | 20,000 points a request | 668 k | 41 | D |
| `connections` | Up to 6,000 connections, 1,000 points a request | 418 k | 26 | D |
| `jitter` | Stamps off by up to 40 ms | 490 k | 61 | E |
| `decimals` | Values of 16 or 17 digits | 404 k | 38 | C |
| `backlog` | A tenth of the fleet delivers 10 minutes in 60 s; no heatwave | 515 k | 29 | D |
| `replays` | A fifth of the batches come twice; distinct points are counted | 462 k | 58 | E |
| `all-new` | 15 M new meters in 15 s, waits included | 460 k | 34 | C |
| `secure` | TLS and tokens | 460 k | 55 | E |
| `sealing` | 1 M meters every 1.5 s, with a late window of 30 s | 335 k | 105 | F |
| `cold` | The same, with a hot retention of 35 s | 304 k | 222 | F |

Differences of a fifth can be noise: `scattered` does that much better [alone](#against-the-baseline). The virtual CPUs waited for their host for 47 s
in all during D, E and F, and for 1 s during the others.

## Overload

21 M meters that report every 6 s, 3.5 M points/s for 18 s, with the servers on 2 CPUs and their data in memory (`-- --dir /dev/shm`). A refused batch comes again, so the connections
set the offered load. Three runs of each commit in turn, with these rows and `scattered` side by side on an otherwise idle machine.

| Thousands of points stored a second | `4790b39`, which refused at once | `04c62c4`, which [makes bodies wait](../../docs/writing.md#waits-and-overload) |
|---|--:|--:|
| `overload -- --connections 1000` | 915, 1,472, 1,596 | 1,690, 1,783, 1,732 |
| `storm`, 2,000 connections | 829, 1,243, 1,387 | 1,630, 1,678, 1,639 |

`saturate`, which is never refused, stored 1,721,000 and 1,723,000 a second on disk at `29e899f`. Memory stayed under 8 GiB. `scattered` beside them stored 378, 457 and 477 k points a CPU-second with the older commit, and 481, 497 and 485 k with the newer.

A router gives its room to the oldest batch first. `storm -- --duration 30s`, with and without that side by side, on a machine that other work shared:

| | `ab5e4a6` | With the line of `2185db2` |
|---|--:|--:|
| Thousands of points stored a second | 1,905, 2,513, 2,545 | 1,846, 2,617, 2,499 |
| Points that the client gave up after 30 s | 35,041, 15,921, 854 | None |

## Failover

3 stores and a router on 6 CPUs, with their data in memory, at 2.5 M points/s with scattered ids (`bench --scattered --meters 15000000 --interval 6s`). One store gets a signal after 12 s. The newer runs followed the older.

| The store | Longest wait, ms: `ab5e4a6` | `a344f86` | Thousands of points answered `overloaded`: `ab5e4a6` | `a344f86` |
|---|--:|--:|--:|--:|
| Is killed | 2,342, 720, 718 | 169, 175, 195 | 173, 132, 136 | None |
| Falls silent (SIGSTOP), as when its machine is lost | 1,182, 1,169, 1,177 | 1,225, 1,248, 1,219 | 225, 325, 289 | None |
| Is stopped (SIGTERM); one run each | 56 | 54 | None | None |

## At the peak

40 M meters with scattered ids for 100 s, and 4 M points/s from the 30th second. The servers have 8 CPUs (`SERVERS=0-7 GENERATOR=16-23`), and each
run had the machine to itself. [The main page](README.md) has the long run.

| Row | Points a CPU-second | Memory, GiB | Result | Goal |
|---|--:|--:|---|---|
| `peak`, three runs at `ba47c3f` | 747, 817, 820 k | 14.5 to 14.7 | Median wait 17 to 18 ms. Worst windows of 43, 60 and 37 ms | The gate: met |
| `half`: 20 M meters, 2 M/s | 571 k | 7.4 | p99 23.0 ms; 25.0 ms in the worst window | 25 ms at half the highest passing load: met, at more than half |
| `reshape`: a change every 5 s, every fourth moving 200 partitions | 666 k | 19.8 | None of 19 changes failed. Worst window **382** ms; 20,058 points were retried as `overloaded` | No refusal: missed. p99 within 1.2 times: not shown, since `peak` itself stalled that day |
| `kill`: a store dies; two runs | 706, 673 k | 16.5, 16.0 | Longest wait of the run 2.75 and 0.94 s. Worst windows of **2,006** and **880** ms | No wait over 3 s: met. Writes within 2 s: shown by the second run only |
| … and returns 20 s later | | | Ready after 14.0 and 14.7 s. At the end 3,582 and 3,022 log entries were waiting to be applied | 10 s: missed. The gate of 2,500 entries: missed |

The `kill` rows are from before the present [failover](#failover). With a disk to itself, a store that returns was [ready after 2 s](../restart-and-failover.md#a-store-that-returns) in one run.

`peak` needs a quick disk: the three stores together write about 340 MB/s, going by one run on a disk that lighter work shared. Before ids were [packed](../../docs/formats/batch.md#segment) they wrote a third more, and on another day one disk
[stalled under that](../traffic-shapes.md#the-stall-at-the-scattered-peak) for up to a second. The other rows are from that day. Give each store a disk of its own.

## Against the baseline

The `scattered` row, three runs each, in turn and alone. `WATTSHED=` gives the script the other program.

| Commit | Points a CPU-second | Median wait, ms | Worst window's p99, ms | Memory, GiB |
|---|--:|--:|--:|--:|
| `baseline`, `ace122f` | 291, 336, 318 k | 15, 11, 12 | 85, 39, 45 | 4.1 to 4.2 |
| `ba47c3f` | 461, 463, 434 k | 8, 8, 9 | 21, 22, 21 | 3.9 |

The median of points a CPU-second is 1.45 times the baseline's. Pair by pair it is 1.58, 1.38 and 1.36 times.
