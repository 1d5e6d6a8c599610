# Why is a resent point so dear?

## The problem

A leader knows a request that is sent again whole. But a collector that resends its buffer in other batches has each point looked up in the runs, on both replicas that apply. With scattered ids on a busy machine that took 7 µs a point.

| Share of the look-up | Step |
|--:|---|
| 46% | Finding the meter's rank: reading a page of the roster, checking it and searching it, and beginning such reads ahead |
| 34% | Reading, checking and parsing a page of the run |
| 8% | Sorting the points by id |

## The options

| Option | Verdict |
|---|---|
| Find the rank in the table's sorted lists | Only a leader's lists are those of the roster. A follower copies the leader's files, and keeps lists of its own |
| Look points up before the log | Halves the cost, but [credit would no longer see it](words.md#what-binds) |
| **Remember each rank once it is found** | Kept. A buffer has many points of each meter, and this needs no agreement between replicas |

The ranks are kept by roster and by the meter's number, at about 5 B each, and go after a flush period with no look-up. Thinning a table gives its meters new numbers, so the ranks go with the table.
Without that, a test stores repeats as new points.

## Measured

```sh
wattshed bench --batch 5000 --scattered --interval 3s --meters 1200000 --late-window 3m --max-delay 2m --partitions 2000 --queries 0 \
  --duration 42s --heat-for 0s --backlog 30s --backlog-at 32s --backlog-drain 3s --backlog-resent
```

Both programs ran at the same time, on three CPUs each of a very busy machine, and changed places between runs. Every audit, of a sample, was clean.

| | Before | After |
|---|--:|--:|
| Thousand resent points a CPU-second | 140, 109, 97 | 216, 164, 132 |
| Worst live p99 of 10 s, ms | 295, 645, 612 | 233, 1,300, 790 |

So a resend is 1.4 to 1.5 times cheaper. Other work took up to 40% of those CPUs, so the waits say little. A meter's first resent point gains nothing.

A second change sorts by keys that lie beside the points, and begins no read of a roster for a known meter. In one run of `BenchmarkWindow/resent`, with 2% resent, applying took 114 ns a point at first, 99 with the ranks, and 96 with both.

What is left is one page of a run for each point and replica, of which the kernel takes a third. In these runs a resent point still cost about five live ones.
