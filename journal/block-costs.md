# What a point costs in blocks, and what reading it costs

## The problem

After the open window, a point was turned into tagged values and back at the seal, at the first merge and when it went cold. The goals were each stage's floor, half the
processor time of a small query, and half of ClickHouse's time for a sum that scans and for the latest readings. **The stages are about twice as cheap. The goals for reads are missed.**

Unless it says otherwise, each figure is from a machine that others kept busy, where alike runs differ by up to half. Old is `d5497f8`.

## The stages

`go test ./internal/storage/block -run '^$' -bench Life/exact/3`, three runs, in ns a point. The old figures are from the same benchmark, rewritten for series.
The floors are estimates: the instructions of the loops over values alone, at the five a nanosecond that this machine seems to reach. It has no counters.

| | Old | Now | Floor |
|---|--:|--:|--:|
| Seal | 27, 42, 42 | 17, 21, 18 | 8 |
| First merge, with layers | 53, 73, 77 | 30, 39, 32 | 17 |
| Copying, with one chunk a meter | 1.1, 1.1, 1.0 | **10, 13, 10** | 1 |
| Decoding merged blocks, as for going cold | 11, 12, 10 | 8, 12, 9 | 6 |
| A sum that scans fresh blocks | 12, 12, 11 | 4.6, 7.1, 4.6 | 2 |
| The same in merged blocks | 6.7, 7.1, 6.6 | 5.5, 6.9, 5.4 | 3 |

Copying now decodes each meter's last chunk, for [its last row](rosters.md). A block of 8 hours has eight chunks a meter, so it pays an eighth of that.
Long decimals gained little, and their sum in merged blocks rose from about 20 to 25.

| Change | Gain by itself |
|---|---|
| Columns of integers in the writer and in merges | Far less than I expected: the seal still took 32 to 39, and the merge 54 to 57 |
| Rice codes in fewer passes, with the split chosen by a sample | Coding fell from 38% of a merge to 28%, for 0.008 bytes a point |
| A piece's header returned in registers and not as a struct, and a time unit found in one pass | Seal 32 to 22, merge 55 to 37, in single runs. The copy stalled on stores that had just been made |
| Chunks of up to 128 rows are only packed | Not timed. A meter in a heatwave has 60 rows in a block, and was Rice coded twice |
| Running sums in a grid of steps, with extremes checked against the chunk's bounds | The fresh sum's row above |
| A fast path for long ids, and no comparing of ids in a page that is wholly in range | A tenth of a fresh sum |
| Remembering the first bytes of even chunks | None, and it was never committed |

In a running cluster, with time 60 times as fast, the writer took 2.1% of the samples and merges 3.2%. The mirror took 1.1%, half of it in growing a buffer, which is mended. MD5 took 1.1% more, at both ends.
CRC-32C would save that, but a service that ignored it would check nothing. Copying files to followers took about 1.2% for their bytes, and over 5% for creating and syncing them, which a real cluster does 60 times less often.

Dropping the level of 8 hours would save an estimated 16 ns a point, but a week's read would open 168 files. It stays, and so do the bytes written.

## A small query

```sh
taskset -c 12 tools/querycost.sh ./wattshed 10-11 100000 500 uncached    # and with a rate of 0
```

| Alternating runs | Old | Now |
|---|--:|--:|
| The servers' ms a second, with 500 queries | 1,253, 1,296, 1,270 | 1,306, 1,569, 1,218 |
| With none | 465, 520 | 457, 473 |
| **A query, ms** | 1.5, 1.6, 1.6 | **1.7, 2.2, 1.5** |
| One meter's p99, ms | 57, 54, 19 | 13, 178, 12 |

Every audit was clean. The runs with no queries, and one old run, missed a gate. **There is no gain from end to end.** Two profiles of about equal totals show why.

| Share of all samples | Old | Now |
|---|--:|--:|
| Reading from the disk | 22 to 24% | 16% |
| The rest of the store's page | 16% | 21% |
| The router's HTTP task and its call | 10% | 13% |

[Batched reads](batched-reads.md) save a third here, and two thirds in a tight loop. Probably the work between two reads lets the device go idle, so that each has to notify it. The rest grew by as much
while the window and the query layer were rebuilt, and I did not find where. Apart from system calls, no function of a query has over 0.7% of the samples. Waking threads and sending packets take about as much as the page.

| Tried | Outcome |
|---|---|
| A short answer in one write, and raw system calls on its connection | Kept. Sending fell from 3.0% of the samples to 2.0% |
| Waiting for the disk outside the scheduler's slices | Kept. With two clusters on three full cores, one meter's p99 fell from 5,985 and 158 ms to 2,829 and 53. Those runs also differ by the next row |
| A busy leader's reads wait up to 15 ms to share a confirmation ("store: share a busy leader's read confirmations") | Removed. It saved under a tenth of a query, and took the median wait from 5 ms to 16 |

Halving needs fewer reads and fewer wake-ups, and not quicker code. The next things to try are direct reads in one `io_submit` for pages that are known to be uncached, and serving small queries from the port's loop.

## Against ClickHouse

`go run ./tools/peers -meters 200000 -interval 270ms -live -rounds 3` on three CPUs, which the loader shared. Every answer was checked. The build's profile was stale.

| | Wattshed | ClickHouse | Ratio |
|---|--:|--:|--:|
| A sum that scans, ms | 24, 33, 31 | 45, 37, 39 | 0.53, 0.90, 0.79 |
| The latest readings, ms | 144, 155, 129 | 160, 145, 155 | 0.90, 1.07, 0.83 |
| Thousands of points a CPU-second, sealing included | 658, 672, 672 | 1,284, 1,007, 1,159 | 0.51, 0.67, 0.58 |

The tool had asked ClickHouse for the latest readings with `argMax`. `LIMIT 1 BY` takes about half as long, so earlier ratios flattered us.

An earlier run on idle cores, with 400,000 meters on four, gave the sum 141, 106 and 104 ms in the old code, 69, 89 and 85 at `0263f48`, and 68 to 94 in ClickHouse. The latest readings had gone from
207, 265 and 221 ms to **386, 410 and 400**. An answer's window of bytes in flight opened so slowly that half of it came from one group at a time. It now opens faster on a fast link, and the router no longer copies
each row. On the busy machine those took 155 ms to between 128 and 145. The run on idle cores was not repeated.

A sum is bound by the chunk: about 100 ns for each meter and file, where the values take a tenth. The latest readings take 1.1 µs a row, half of it on the stores, and a fifth in the router's one task that orders the rows.
