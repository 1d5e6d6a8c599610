# A deep backlog

The goal is 5.8 billion late points in 30 minutes on 16 cores, or 3.2 million a second, beside the live fleet.

## The earlier figure did not measure it

A backlog of 20 minutes had run at 4.5 million points a second. But the late window is 15 minutes, so three quarters of those points were not late, and took the live path.

Three single runs then had 40 million meters on 16 cores of a quiet machine, whose host withheld 12 to 29% as much processor time as it gave. They had the pipeline and the look-ups below, and not the cheaper sparse rows.
I had set their time limits by the earlier figure, so **each was cut off before its audit**. The rates are read from the progress lines, less the live fleet's 2.67 million.

| Backlog | Million points a second | Longest live wait in a 10 s window |
|---|--:|--:|
| 150 minutes in order of time, over 450 s | 2.1 | 103 to 346 ms, in every third window |
| 20 minutes, scattered ids | 0.8 to 2.3 | 154 to 792 ms |
| 20 minutes, meter by meter | 2.7 to 5.2 | 98 to 138 ms |

In the first, a store spent 26% of its time writing postings, 36% on their first merge, 8% on sorting, and under 1% on looking points up.

## Sparse rows

A group has 670,000 meters with a backlog, and a posting had 22,000 to 34,000 rows. So a posting had one row of each meter, and so had the merge of 16. A chunk of one row costs nearly as much as one of twenty, and each row was written twice and read twice
in that form. The small benchmark had hidden this, since with 100,000 meters the first merge already gave ten rows a meter.

- Postings may be twice as large, and large sparse ones are merged 64 at a time.
- A column of one row is written and read as one word, with the same bits. A meter's only row is no longer copied twice on its way to the file.
- Vacancies are found in the order in which meters arrive. In order of id, scattered meters missed the cache every time.
- Vacancies were dropped every five minutes, after which each meter searched every annex again. They now stay while they are used and have room.

These went in together, and were not timed one by one. One thread, 600,000 meters and 30 rounds, with full postings:

| Ids | Comparing and posting | Merging | Written a point |
|---|--:|--:|--:|
| Regional, before; after | 835; 584 ns | 1,188; 339 ns | 32; 18 B |
| Scattered, before; after | 1,431; 910 ns | 1,284; 440 ns | 53; 32 B |

The later figures leave out a second merge, which 30 rounds no longer reach. Real processes gained less. These had 6 million meters, 44.5 million points of backlog and four CPUs of a crowded machine, in turn:

| | Points for each CPU-second of the servers | Seconds |
|---|--:|--:|
| Before | 312,000; 378,000; cut off | 90; 44; over 150 |
| After | 463,000; 491,000; 381,000 | 36; 35; 121 |

The slow runs left the processors idle, probably because others were using the disk. Only about 27 collectors had a backlog, and each waits for its answer, so postings had about 10,000 rows. The whole fleet has about 90.
A gain of 1.3 to 2 times would make 2.7 to 4.2 million a second at full size. One run of `f6cdc6b4`, 75 minutes deep, then gave 3.86 million with a clean audit, but with a live p99 of 1,014 ms. [backlog-and-the-disk](backlog-and-the-disk.md) follows that up.

## Look-ups

`BenchmarkLate`, once on each side, for comparing and posting:

| Load | Before | After | Why |
|---|--:|--:|---|
| A backlog sent again in order of time | 4.4 µs | 0.65 µs | Each point decoded a chunk. The leader now keeps digests of a meter's next 16 stored points |
| A trickle of lone points | 23 µs | 6.0 µs | Each point read a page of every annex. An annex that is searched in vain now gets a Bloom filter |
| Four million invented ids of 112 bytes | 11.4 µs | 3.9 µs | The same |
| Meter by meter | 0.26 µs | 0.42 µs | Filters of every point were made for nothing. A dense annex's filter now has only its meters, which was not timed again |

A filter in the file would have cost every writer and the format. The leader makes one in memory, and spends on it only about what its searches have wasted.

Six hours of 600,000 meters, or 115 million points, on real processes. Each run is single, and each audit was clean.

| CPU-seconds of the servers | First sending | Sent again |
|---|--:|--:|
| Before | 418 | 987 |
| With the look-ups | 433 | 212 |
| With the sparse rows too, scattered ids, and wide merges only from 4,096 rows | 406 | 254 |

The last run's postings were too small for a wide merge, so that bound is now 512 rows. Meter by meter, 44.5 million points of 6 million meters cost 69 CPU-seconds, and 63 again.

## What is left

- A checkpoint writes each unmerged posting as a file of its own, with its own sync.
- The totals of a posting take a tenth of the leader's time, and are hardly ever read.
- A sum over a short time scans all of an annex that has no totals, as a trickle's has not.
