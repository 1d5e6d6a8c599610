# Benchmarks: seven days hot and three years cold

`tools/depth` replays a history as line protocol into three stores, a router and a cold store, all real processes. Only the control
member runs on a simulated clock. The tool then restarts the cluster on the real clock, to check it and to time it.

```sh
go build -o wattshed ./cmd/wattshed
go run ./tools/depth build   --dir /var/tmp/depth     # 21 minutes on 6 cores, and 3 GB; for a tenth, add --days 110 --changes 500
go run ./tools/depth check   --dir /var/tmp/depth --samples 500
go run ./tools/depth measure --dir /var/tmp/depth --samples 200
```

## The history

| | Full | A tenth |
|---|---|---|
| Meters, days, scheme changes | 2,000; 1,096; 5,000 | 2,000; 110; 500 |
| Points written | 719 million | 151 million |
| Hot, for each replica | 84 million points, 1.70 B each | 84 million, 1.70 B |
| Cold | 627 million summaries in 300 segments | 59 million in 114 |
| Resident memory of the three stores, after a restart and the queries | 420 MB | 366 MB |
| The same, after `check`'s queries, eight at a time | 1,038 MB | 348 MB |
| Open files of the three stores | 640 | 526 |
| All three stores killed, restarted and serving, median | 1.1 s | 1.1 s |

- The last 8 days have a point every 15 s. **Older history has one point in each 5-minute bucket.** Its summaries therefore take 1.7 B, where full-rate ones take 8.5,
  and cold reads move a fifth of the bytes that they would in production. The numbers of rows and segments are real.
- Random splits, merges and moves spread each meter's history over the six groups, so a long query reads all of them. That is 50 segments in each group, with one read
  for the data and one for an index that is not cached. A meter that stays in one group costs a sixth of the reads below.
- The late window is 6 hours, so that the clock can take long steps. The history ends 8 hours before the present, so all of it is sealed.
- The clock outruns sealing, so much of the older history goes cold straight from the open window.

Restart time does not grow with depth. Memory and open files do, which misses the goal: ten times the history takes 1.15 times the memory, three times after
heavy cold queries, and 1.2 times the files.

`check` works out every point again from the generator. At both sizes, 500 random queries and each meter's total for each day after the first were exact.

## Queries

Each request to the cold store is delayed by 20 ms. A time runs to the last byte of the JSON answer. "Cold" is just after all stores were killed and
restarted, with their files dropped from the page cache; the router and the cold store stay up. "Warm" is the next query of that kind, for another meter or day.

The cluster and the client had 6 virtual cores of a 32-core AMD EPYC to themselves, at commit f0e7012. Other work kept the other cores busy and shared the disk. Times are in milliseconds.

**Full size**, 200 samples:

| Query | Answer | Cold reads | Goal, p99 | Cold: median, p99, worst | Warm: median, p99 |
|---|---|---|---|---|---|
| One meter, 7 days raw | 3.9 MB | 0 | 30 | 12, **28.5**, 51 | 10, 18 |
| One meter, 3 years by day | 274 kB | 498 | 250 | 99, **134**, 181 | 63, 78 |
| One meter, 3 years as stored (353,000 rows) | 84 MB | 511 | 500 | 221, **285**, 331 | 174, 208 |
| 1,000 meters, the last 24 hours by 15 minutes | 25 kB | 0 | 100 | 54, **85**, 93 | 44, 57 |
| 1,000 meters, a cold day by 15 minutes | 24 kB | 24 | | 75, 106, 119 | 50, 67 |

All four goals are met, the first with little room. **The run before it missed two**, with p99s of 39.7, 167, 311 and 105.5 at commit 3e05824. One change to reading lies
between the two, and the other work on the machine differed too. The 24-hour query is bound by decoding its 5.76 million points.

**A tenth**, 100 samples:

| Query | Answer | Cold reads | Cold: median, p99, worst | Warm: median, p99 | Full size against this: answer, cold median |
|---|---|---|---|---|---|
| One meter, 7 days raw | 3.9 MB | 0 | 12, 15, 15 | 10, 13 | 1, 1.0 |
| One meter, 110 days by day | 27 kB | 119 | 53, 58, 64 | 50, 55 | 10, 1.9 |
| One meter, 110 days as stored | 11.5 MB | 124 | 72, 80, 83 | 68, 75 | 7.3, 3.1 |
| 1,000 meters, the last 24 hours by 15 minutes | 25 kB | 0 | 46, 55, 64 | 40, 50 | 1, 1.2 |
| 1,000 meters, a cold day by 15 minutes | 24 kB | 21 | 73, 94, 95 | 56, 77 | 1, 1.0 |

Cost follows the answer, not the depth. The 24-hour query reads the same number of points at both sizes, in different layouts of partitions.

**Cold data at full rate.** With `--meters 1000 --days 56 --changes 260 --old-interval 15s`, every summary stands for 20 points and takes 8.49 B. A cold day of 1,000
meters then takes 82 reads and **114 ms, or 144 at worst** of 20, because a merged month is sorted by meter and nearly all of it is fetched. In the first run after that build, the
worst of 20 was 202 ms, and the 24-hour query once took 299 ms, for a cause that was not found.

## Write amplification

| Tier | Written | Kept | Ratio |
|---|---|---|---|
| Cold, full size | 2,140 MB: each row as a day, and again in its 32 days | 1,079 MB | 2.0 |
| Hot, a tenth, without the log | 4.7 B a point and replica: runs, then blocks of 2 and 8 hours | 1.70 B | 2.8 |

The default late window seals 5 minutes at a time, which adds one more level of hot merging. A running cluster reports these figures as
`wattshed_hot_written_bytes_total` and `wattshed_cold_written_bytes_total`.

## The block format

```sh
go test ./internal/storage/block -run '^$' -bench . -cpu 1
```

Sizes include ids of 19 bytes, the index and checksums. Times are for exact stamps, on one core of a busy machine. Scans of long chunks have since become about 15% faster.

| Points a meter in a block | Exact stamps | 40 ms of jitter | Scattered ids | Values of 17 digits | Write | Scan |
|---|---|---|---|---|---|---|
| 20 (5 minutes) | 2.35 B | 3.45 B | 3.20 B | 19.3 B | 46 ns | 23 ns |
| 240 (an hour) | 1.70 B | 2.64 B | 1.78 B | 18.1 B | 28 ns | 14 ns |
| 5,760 (a day) | 1.70 B | 2.65 B | 1.70 B | 18.1 B | 28 ns | 15 ns |

A summary of 20 points takes 8.6 B, 95 ns to write and 54 ns to scan. Summarizing takes 15 ns a point. Merging blocks of an hour or more takes 1.1 ns a point.
