# A format of their own for summaries

## The problem

Summaries were block files in order of meter. On forged old clusters a year's sum decoded every meter, which came to 13 hours for the fleet. One day of a merged month read the whole month.
A list of meters waited for each window in turn, because each window had a cursor with its own read-ahead.

A full-size group has 2.67 million meters. Its day is 768 million summaries, or 6.6 GB, and its year about 370 segments.

## The floors

I measured the bucket's client first, on one core with 20 ms a request. **A request costs 95 µs of processor, and a byte 0.35 ns.** So a request is worth 270 kB, and one core can keep about 200 in flight.
With 64 idle connections kept, 256 at once cost 168 µs each, so 192 are now kept. Decoding a summary of three fields to integers takes about 35 ns, and making Values of them 15 more.

## Totals

| Option | Why not, or why |
|---|---|
| For each partition, as hot blocks have | A prefix that cuts a partition would scan up to 20,000 meters for a year, which is 2 billion rows. Partitions also change within a month |
| By day | It fixes a time zone. Kathmandu's days begin at a quarter past |
| **A tree by bucket: bands of 128 meters, 16 to a node** | Any range reads at most 127 meters and about 45 nodes at each end. It costs about 1% |

A band ends by rows and not by meters, so sparse meters do not make the totals as large as the data.

## A day of all meters, against a month of one

If a tile has M meters and a page for each day, a day of the group takes 2.67 million / M requests, and one meter's month reads M times its bytes. No layout avoids that product. These rows are computed from the floors.

| Option | A day's requests, core-seconds | One meter's month | Verdict |
|---|--:|--:|---|
| M = 1, reading only the day | 254 | 80 kB | The day misses 2 minutes |
| M = 4 | 66 | 320 kB | Too close, with 30 s of decoding |
| **M = 12** | 23 | 0.95 MB, 1 request | Chosen. It just fits a buffer of 1 MiB |
| Never merge the days | 3 | 96 requests | Three years of one meter would take 3,300 requests |

Tiles alone make 2,000 scattered meters read 1.4 GB a store for a year. So each merged tile also has its meters' hours, for 9% more bytes. A daily level would cost 0.5%, and fix a zone.
**Zones that are not whole hours from UTC get no help from this**, and nor do tiles with many long decimals or negative zeros.

## What it gave

One one-core store, 1,000 meters for 365 days, 20 ms a request, on a busy machine. `depth ask --through http --listed 133`, three alternating runs, in seconds. Every row was checked.
133 meters are one store's share of 2,000. "Before" is `514aae43`, so the gain includes the new queue for pages and the kept cursors.

| Question | Before | After |
|---|--:|--:|
| The fleet's sum by hour | Unfinished when stopped, after 35 s or more | 0.17, 0.20, 0.18 |
| 83 neighbours by day in Kathmandu, too few for totals | 1.54, 1.53, 1.40 | 0.67, 0.64, 0.75 |
| 133 scattered by day in Berlin | 5.7, 5.7, 6.1 | 0.51, 0.44, 0.46 |
| The same in Kolkata | 5.7, 5.7, 5.8 | 2.7, 2.6, 2.8 |
| One meter's year as stored (4 MB read, now 11) | 0.14, 0.13, 0.12 | 0.11, 0.10, 0.12 |
| One meter's day | 0.023, 0.024, 0.023 | 0.024, 0.027, 0.023 |
| `top` of a merged day (59 MB read, now 3.4) | 0.52, 0.50, 0.49 | 0.15, 0.15, 0.16 |

Fifteen one-core stores, one one-core router and one `cold-store`, on a 32-core machine of their own. The old program's runs there passed my limit of 100 s, and gave no figures.

| A year of | 2,000 meters | 20,000 |
|---|--:|--:|
| The fleet's sum by hour | 0.40, 0.41, 0.34 | 0.74, 0.76, 0.74 |
| A twelfth of it by day in Kathmandu | 1.19, 0.97, 0.69 | 0.94, 1.11, 1.28 |
| A tenth of the meters, scattered, by day in Berlin | 0.59, 0.48, 0.43 | **5.0, 2.7, 2.1** |
| The same in Kolkata | 1.3, 1.0, 0.9 | **12.2, 9.5, 7.0** |
| One meter as stored | 0.14, 0.13, 0.15 | 0.13, 0.15, 0.12 |
| `top` of a merged day | 0.08, 0.09, 0.09 | 0.47, 0.49, 0.46 |

**2,000 scattered meters miss the goal of 2 s.** In the best run a store used 0.54 s of processor. The router printed quarter-hours at 1.5 µs a row, which would be 1.1 s for these 730,000. I did not profile it.

With 500 groups on three stores that shared three CPUs, a year of 1,500 meters took 5.4 s for the fleet's sum and 1.1 s for 133 scattered meters, in one run. The sum is then 10,759 segments at two requests each.

These are **extrapolated** to 40 million meters on 15 stores. No file of full size was built.

| Question | From | Estimate |
|---|---|--:|
| The fleet's year | 0.37 s for one group with 371 segments. It reads one node of each, whatever its size | 1 s |
| Any prefix's year | At worst 36 million rows at 55 ns | 2 s |
| `top` or `band` of a merged day | 0.47 to 0.54 s for 12,000 meters on one store, start included | 105 to 120 s, of which 55 to 80 are processor time |
| 2,000 scattered meters | Each then has tiles of its own: about 5,900 requests a store, not 1,150 | 3 s |

Fetching while decoding, by itself, took `top` of 12,000 meters from 0.73 s to 0.47–0.52, and 133 scattered meters from 0.60–0.65 s to 0.37–0.51.

## Upkeep

`go test ./internal/storage/summary -bench .`, and the same steps in `d5497f8`, three alternating runs on a busy machine. The bucket's own cost is left out.

| The benchmark's meters | `d5497f8` | Now |
|---|--:|--:|
| Bytes a summary: a day; merged | 8.48; 8.48 | 8.71; **9.46** |
| The same with long decimals | 56.2; 56.2 | 57.8; 57.7 |
| With a reading every 15 minutes | 1.87; 1.75 | 2.19; **2.21** |
| Going cold, ns a point: scan, summarize, code and read back | 33, 45, 34 | 20, 28, 22 |
| The same with long decimals | 62, 80, 60 | 64, 69, 74 |
| Merging and reading back, ns a summary | 51, 66, 52 | **80, 77, 95** |
| The same with long decimals | 81, 73, 73 | **140, 111, 178** |
| One scrub, ns a summary | 49, 64, 51 | 10, 8, 8 |

**A merge became dearer**, since it decodes what it copies to make the hours and totals. It need not, if days kept hours too and bands ended at ids chosen by a hash, so that the days' totals lined up. I estimated 28 ns for that.
It would save 2.5 ns a point, and need a second path for meters that miss a day, so I did not build it.

The scrub mattered far more, which I saw only when adding these up. It reads each summary 34 times in three years. That was 87 ns a point, against 34 for going cold. It now checks checksums and counts,
since the figures were decoded at upload. Over a point's life the three together fell from about 124 ns to 40.

A declared power adds 2.4 bytes to a summary, or 6.3 with 40 ms of jitter, and about 8 ns a point. Adding its area reading by reading cost 23 ns.

## Wrong guesses, and what the tests found

- A scan may add up a meter's rows within a step. Pages ended after "the last row's bucket", so the next page read some buckets again. The test that answers depend only on the points failed at once.
- I cut a sum at the cold bound before looking whether its steps fitted. The refusal then came on a second page, too late for PromQL to fall back.
- I expected totals with their rounding error to give the same bits as buckets. One seed in 60 differed in the last bit, because short decimals were added to the error before the sum was. It can still happen, far more rarely.
- I blamed branches for the time in the loop over a bucket's readings. It was the benchmark's own input missing the cache, so the benchmark now scans a block.
- Of ten faults that I put into the package, nine failed a test. Nothing made a total outgrow 64 bits, and now a test does.

## Days in India

A day in Kolkata begins at 18:30 UTC, which cut an hour. So a year of 2,000 scattered meters read their tiles' buckets: 10.5 GB and 6.3 to 7.4 s, against 1.9 GB and 2.7 to 4.0 s for Berlin.

| Option | Why not, or why |
|---|---|
| Hours, and buckets only for the hour that is cut | A page has a whole day, so that still reads every page |
| Half-hours in place of hours | By arithmetic 9% more storage and twice the decoding, and Nepal is left out |
| A setting for the cluster's zone | One more row a day, but it must be right before anything goes cold |
| **Cut the hours at the nine times when such zones' days begin** | 33 rows a day for 24 |

Only the last was built. Both zones then took 2.4 to 3.3 s, in runs that alternated with those above. A summary in a merged month grew from 9.46 to 9.85 bytes, which is 5 TB for the whole fleet, and days from hours cost
5.6 ns a summary in place of 3.9. Everyone pays that, for zones that hold a fifth of the world's people. Eucla and the Chatham and Marquesas Islands still read buckets.
