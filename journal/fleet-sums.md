# A fleet's sum, its latest readings, and the seal

## The problem

A sum over the whole fleet took 84 ns a point, against ClickHouse's 16 to 23. It decoded all three fields into tagged values, put the meters in order, and used one core
for each group. Sealing coded a point in 46 ns on a quiet machine, and the first merge then coded it again.

No scan is quick enough at full size. A day of the fleet is 230 billion points, which is 19 minutes of one core even at 5 ns. So there are two jobs: make the usual sum independent of
the number of points, and make the scan cheap for the rest.

## Totals in each block

| Option | Why not, or why |
|---|---|
| One total for each file and 5 minutes | A region's sum gains nothing |
| Totals for each stretch of pages | A merge copies chunks without decoding them, and its stretches differ from its inputs' |
| A summary for each meter and 5 minutes | A quarter more disk, and the cost still follows the meters |
| **Totals for each partition and 5 minutes** | A chunk already names its partition, so a merge just adds its inputs' totals. A prefix scans only the partitions at its ends |

They cost a sixth of the seal's coding, and under 0.05 bytes a point. PromQL's windows begin a nanosecond after the minute, so that nanosecond is a cell of its own.
A step that is no multiple of 5 minutes must scan, unless a whole file lies in one step.

A sum needs no order, but a page must be a rectangle that any replica can go on from. So such a page covers all of its time and some of the ids, and a store may answer a first
page with times at which to cut the request. That sets apart the cold tier, the open window and the ragged ends.

## Short chunks are only packed

The profile of the Rice coder on chunks of 20 was flat, with eight passes over each column and no function above 6%. I estimated that tuning would give a quarter. But a chunk of 5 minutes
is coded again within the hour, so density is of little use to it. Such a chunk now holds each column as its least member and fixed-width excesses.

`go test ./internal/storage/block -run '^$' -bench 'Points/exact/20$'`, three alternating runs on a busy machine:

| Chunks of 20 points | Rice, `af08deb` | Packed, with totals |
|---|--:|--:|
| Bytes a point | 2.35 | 3.04 |
| Write, ns a point | 70, 53, 50 | 38, 27, 34 |
| Scan | 37, 22, 36 | 16, 12, 15 |
| Sum of one field | | 7, 9, 9 |

Merged blocks keep their 1.70 bytes. The price is 0.7 bytes a point for the newest hour, in the page cache and between replicas. The first runs of the new writer showed 48 ns, a third of
it in comparing ids and copying. That was the benchmark's own scattered input missing the cache. Both columns are from input that lies side by side.

Rice chunks did not change. A reader passes an unwanted column by counting the ones among its quotients, so version 1 gains from `field` too.

## Against ClickHouse

`go run ./tools/peers -meters 500000 -interval 300ms -server-cpus 0-5`, and `-sealed=false` at the default interval. Three alternating rounds on a quiet machine, built without the
profile. Each figure is a round's median of five, in milliseconds, and every answer was checked.

| 20 million points | `af08deb` | `56e33ce`, sealed | The same, open window | ClickHouse 26.7 |
|---|--:|--:|--:|--:|
| Load by 20 reports | 287, 213, 223 | 1.5, 1.8, 2.0 | 103, 99, 103 | 86, 88, 86 |
| Load by 7 reports | 272, 224, 222 | 96, 131, 120 | 112, 100, 140 | 69, 67, 76 |
| Latest of all, as CSV | 493, 744, 652 | 274, 293, 306 | 354, 369, 415 | 697, 485, 611 |

The goal was half of ClickHouse's time. The sum by 5 minutes meets it on sealed data, where the totals answer. The latest readings are at 0.39, 0.60 and 0.50, and 0.51 to 0.76 in the open
window. **Sums that must scan miss it**, at 1.2 to 1.8 times ClickHouse's time.

- A scan costs 20 ns a point here, where the loops over values take about 3. A meter's 40 points lie in three chunks and eight steps, and finding each of those costs more than its values.
  Files that are sorted by meter pay that, and ClickHouse's plain columns do not.
- The latest readings are bound by the router, which decodes, merges and prints on one task at about 400 ns a row. Rows are merged in order of meter, so at first only the group with
  the next meters was busy. Each now fetches ahead, up to 32 MiB in all.
- In the open window, sorting each row into a bin for its step was 44% of the sum. A pass without branches for each step was no better, at 53%, and was never committed. Adding stretches of rows takes 23%.
- The latest readings of a prefix still read every hot block, since a silent meter appears only in old ones. A list of ids in each merged block would end that.

## Lists in cold data

A list of 500 scattered meters cost 50 to 70 ms of processor in a segment of 1 GB, once its twelve index pages were cached. In a month of the whole fleet each meter has an index page of its own. Those
were read one after the other, and each was parsed into six times its size. Index pages now stay as they are stored, with a mark at every 32nd entry, and a list's are read side by side.

| Eight meters, each under an index page that is not cached | Processor, ms | Waits for the bucket, by the code |
|---|--:|--:|
| `af08deb` | 14.1, 15.8, 13.3 | 9 |
| Now | 4.2, 4.1, 3.5 | 2 |

That is 3.7 times cheaper, where the goal was five. What is left is mostly two HTTP requests for each meter and segment.

A request now names the spans in which its group owned the meters, so a meter that comes back to a group does not cost the months between. One that moves every few days is in nearly every
segment of every group, and still costs hundreds of reads. Only segments longer than 32 days would help it.
With `tools/depth` at `--meters 300 --days 80 --changes 350`, one meter's history took 58 reads for 114 segments, with cold caches. An earlier run of 110 days and 2,000 meters took 119
for as many segments. Three years were not run again.
