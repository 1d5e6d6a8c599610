# One queue for reads, and all stores at once

## The problem

Beside bulk readers, small queries had a p99 of seconds, and some cold aggregates got no answer. A fleet's export kept one or two stores busy however many there were, and 512 groups made a cold
one read its bytes 70 times over. The causes were in the design.

| Cause | Effect |
|---|---|
| A store refused a large page after half a second | The call lost its place, so the lucky got all the turns |
| A page had the deadline of its call | A slow one was thrown away, and a busy store looked like a silent one |
| Small and large pages were one class of the scheduler | Small ones paid the debt that large ones had run up |
| A job's place in that class grew only with its own work | With over twenty scans on a router, the old ones went first for good |
| Each cold page opened a scan, read 4 MiB and dropped the rest | The smaller the page, the more was wasted |
| A page was 8 MiB divided by the groups | More groups meant smaller pages, and no read-ahead that could span a partition |

## On the store

| Option for waiting | Why not, or why |
|---|---|
| Refuse, and let the router ask again with its age | Each refusal costs as much as a small page, and routers cannot see each other |
| Progress frames in the transport | They would have to pass through detours too, and know nothing of what a page waits for |
| **Answer "pending" within 0.75 s, and keep the call** | One timer for the whole store. A small page never meets it |

Only the last was built. Fresh queries should pass old ones without starving them. I first thought of self-clocked fair queueing, but on paper 64 old queries that arrive together get the
same tag, and a newcomer then waits for all of them. So a place is a count of arrivals, plus up to eight times the queue's length for a query that has had much.

A cold scan is kept under a key made of the request for the next page and the names of its files. So no id is trusted, and a catalog that has changed just misses. When room is needed the
scan that was kept last goes first, because queries take turns, and evicting the oldest would evict each just before its use.

## On the router

The position of a stream's next page says when it will be needed, as in the forecasting of an external sort. Memory goes to the nearest first. A stream decodes a run only when that is
next, so 500 streams need the buffers of one. A window bounds the bytes in flight, by each page's time less that which its store reports.

A store drops the rows of `top`, `band` and `silent` that cannot count, unless another group had the meter too. That saves little by itself, since the cost is decoding. So a hot page
first scans only the deciding field, and then rereads the few meters that passed. For three cold fields I expect the second wait for the bucket to cost more than it saves, so those are scanned once.

## Figures

Three one-core stores on a busy machine, 20 ms for each request to the bucket, single runs. Only the queue, the kept scans and the read-ahead differ between the columns.

| A day of every meter | Before | After |
|---|--:|--:|
| 36,000 meters, 3 groups: hot quarter-hours; `top`, s | 4.9; 3.0 | 3.5; 1.7 |
| Cold quarter-hours: s; MB read of the 88 needed | 2.5; 149 | 2.1; 88 |
| 12,000 meters, 512 groups: cold quarter-hours, s; MB of the 29 needed | 9.5; 2,094 | 1.6; 30 |

Twelve one-core stores and four routers on 32 quiet cores, three runs each in turn. There were 24,000 meters with 12 cold days and a hot one that was going cold, 1.6 million points a second of
uneven writes, and 64 clients that read all of a region or of the fleet. The later column has others' changes too, among them a new open window.

| p99, ms | `d5497f8` | `5c2cc55` |
|---|--:|--:|
| One meter's hot hour | 218, 66, 86 | 33, 30, 40 |
| One meter's recent points, checked | 644, 152, 357 | 33, 30, 40 |
| One meter's cold day | 596, 216, 393 | 65, 54, 67 |
| 500 meters' cold day | 2,753, 2,828, 6,562 | 182, 151, 184 |
| Writes, in the worst 10 s | 722, 130, 172 | 70, 49, 77 |
| *Bulk readings; bulk sums, MB/s sent* | *343, 366, 341; 16, 22, 17* | *393, 336, 304; 7, 6, 6* |
| *The most that a store held, MiB* | *770, 789, 742* | *939, 1,039, 917* |

**Bulk sums sent a third as much** in those 18 s, and none ended, where 18 to 33 had. The next section says why.

The same runs first asked for the fleet's hot day on the idle cluster. `top` took 2.1 to 2.5 s before and 0.40 to 0.54 after, and the quarter-hours as CSV 2.9 to 3.1 and 1.2 to 1.5. A cold
`top` got slower, from 0.16 to 0.19 s to 0.26 to 0.31, probably because a range's first page now reads little ahead and the second opens its scan again.

At `4c9a20d` or soon after, on three one-core stores of a very busy machine, with `tools/depth` checking every value. These are single runs, as seconds and the stores' processor seconds.

| A day of every meter | 3,600 meters, 15 groups | 36,000 | 2,000 in 500 groups | 20,000 in 500, four shared cores, at `90ea4a9` |
|---|--:|--:|--:|--:|
| Quarter-hours as one answer, hot | 0.5; 0.6 | 4.7; 5.3 | 1.1; 2.2 | 2.1; 5.3 |
| Cold | 0.5; 0.3 | 2.8; 2.0 | 1.2; 1.4 | 1.4; 2.2 |
| `top`, hot | 0.14; 0.3 | 1.0; 2.3 | 0.7; 1.3 | 1.1; 3.8 |
| Cold | 0.08; 0.1 | 0.36; 0.7 | 0.5; 0.7 | 0.5; 1.0 |
| Quarter-hours by `wattshed export`, not checked here: hot | | 3.1; 8.2 | | |
| Cold | | 2.6; 5.6 | | |

By extrapolation from the second column, 40 million meters on 15 idle stores take about 4 minutes for a hot `top`, 80 s for a cold one, and 9.6 minutes for a cold export. **A hot export would take
11.6, and miss the goal of 10.** Summing and Parquet each take about half of it.

In one process, a small query took 28 to 38 µs before and 28 to 37 after.

## Why bulk sums slowed

Three one-core stores held a hot day of 2,400 meters. A trickle of writes and a busy loop on each store's core left no idle time, so reads had only their class's own share. Twelve sums by
meter of a region each and eleven of the fleet began at once, and were read to their ends. These are three runs of each program in turn, on a busy machine.

| Seconds | `d5497f8` | `39fd960` | That, with a fifth of a core for scans |
|---|--:|--:|--:|
| The stores' work for all 23 | 5.6, 5.3, 4.1 | 5.0, 4.2, 3.8 | 4.3, 3.5, 3.8 |
| The last of the 23 ended | 9.7, 11.0, 7.0 | 17.6, 14.9, 14.1 | 7.9, 6.7, 6.8 |
| The last region ended | 9.6, 9.0, 6.6 | 4.5, 4.2, 3.5 | 2.2, 1.8, 1.8 |
| The same, with no sum of the fleet beside it | 0.8, 1.0, 0.7 | 1.3, 1.2, 1.1 | 0.7, 0.6, 0.6 |

**No query starved, and no work was done twice.** All ended whole, and those of the fleet within 0.7 s of each other. The regions alone read the data once, for 0.31 to 0.38 s of work, and the 23 read it twelve times.

**On a full core, scans get half of what they had.** They shared a fifth with small queries, and their own class has a tenth. That accounts for a factor of two. The rest of the flood's
factor of three is probably the order of the work: a fleet's sum reads ahead on every store, and cannot send those rows until the first store has ended. Here the first three quarters of the time sent under a third of the bytes. The flood's clients left
after 18 s, so what had been read ahead for them was never counted. The flood itself was not run again.

The last column is the commit "sched: give large queries a fifth of a full core again", which was taken back. In the scheduler's tests, beside writes that take 70% of a core, a small query of 4 ms then took 12, where
8 is allowed. Reads could also take two fifths of a full core from the writes. A store with idle time gives that to scans anyway. What was not tried is to lend scans only the part of the small queries' share
that those leave unused. That must be timed against the writes' p99 at peak load.

## What went wrong

- The slow-link export then failed after 114 s for another reason. It read from 1970, so it failed whenever the retention's edge moved, with no row near. A store now moves the start up to its oldest rows.
- To make a page's work follow its time, I read a job's running time, which included what its query had run before. Under a crowd each page then ended after 340 rows, and 500 groups took 84
  processor seconds in place of 5. No test saw it, since the simulator's work takes no time.
- For a list with no meter left, I asked for the empty id. That ended the stores that were asked. They now refuse it.

## Lending scans what small queries leave

Scans now get a second tenth of a full core, less what small queries use. So reads together take no more than before. In the scheduler's simulated core, scans get 0.18 to 0.22 alone, and 0.1 beside a flood of small queries.
It was not timed against the writes' p99 at the peak.

At first the lent slices were not counted against the room. A small query of 4 ms still took 16 beside writes at 70%, because the lent time came out of the idle reserve, and the scans' own slices then ran the room into debt. The cure was
to bound the debt that scans can leave, below what a small query may borrow. That might have saved the earlier attempt too.

## Small queries on a store with no time

On separate machines, a store at half speed kept its small queries waiting for up to 35 s. It took 256 calls however slowly it served them, and routers held the rest for 8 s. It now refuses while the next small query has waited half a second for a slice,
and a router gives up on a hot one after 2 s. That bounds the wait for a 503. It adds no capacity, so a client that asks again waits as long as before.

I guessed that small queries also lost much of their share by being woken late, and let them keep 100 ms of it unused in place of 8. With a busy loop on each store's core and 600 queries a second, one meter's p99 was
6.5 and 2.2 s, against 7.3 and 2.2. That was not kept.

Refusing was not enough: on separate machines such a store still failed over a thousand queries. It needed 130 to 260 pages a second, and a fifth of a core, counted in time that writes share, gave about half of that.
So the first 2 ms of each small query now count against half a core. Longer ones keep to the fifth.

| A busy loop on each store's core, single runs: p99 in ms | One meter | Writes, in the worst 10 s |
|---|--:|--:|
| 750 queries a second, before | 5,224 | 145 |
| After | 57, 29 | 147, 105 |
| 1,500 a second, after | 2,561 | 229 |

So a flood of quick queries can now take more from the writes. The new test also showed that raised shares could add up to over a core, and then left the last class nothing. A class that has waited longer than its own least share allows now goes first.

## A small window kept most groups idle

A year of 2,000 meters took 2.5 s, though each store worked for 0.65 s and the router for 1.1. An answer's window begins at 128 kB and doubles with each round, but one page could take all of it. So for most of an answer of 11 MB, only one to four of the 15 groups worked.
`TestAllGroupsWorkWhileTheWindowIsStillSmall` models that in simulated time, and took 2.30 s. With a sixteenth of the window for each page it takes 1.35, of which the reader's own work is 0.91.
Giving the page that is needed first a quarter or a half changes that by under 1%, and it has a quarter.

## Bulk scans of a year

Beside 64 readers of a year's history, small cold queries had a p99 of 0.8 s and more, while hot ones stayed under 0.1. With 12 cold days they had been fine. The scheduler meters a scan's decoding, but not its requests, and a store allowed 192 of a megabyte each.
Small queries waited behind those in the cold store and on the store's core. A bulk read now counts as one request for each 32 kB, so about 6 MB a core are on their way.

These are single runs on three stores, which shared four busy cores with the cold store. By a mistake only the first had writes, of 7,000 points a second.

| Bytes on their way | One meter's cold day: p50, p99, ms | 500 meters' | The readers got, MB/s |
|---|--:|--:|--:|
| 192 MB | 463, 2,177 | 2,205, 7,746 | 5 |
| **6 MB** | 111, 319 | 237, 478 | 21 |
| 1.5 MB | 43, 230 | 94, 397 | 7 |

The last would hold a lone large query to 75 MB/s a store, or less with a slower bucket. On 15 stores with the full write load, on a busy host, the 500 meters' p50 went from 672 and 678 ms to 542 and 279, and their p99 from 1,597 and 1,604 to 1,798 and 584.
**The readers there got 17 MB/s in place of 28 to 34.**

That run also showed the stores reading 1.5 GB/s for it. A scan of a year holds a tile of each month, which is 12 MB, so a store can keep only twelve. Any other page opens its scan again, and uses one meter of the tile's twelve.
In the first seconds all readers also fetch short pages from every group. Such a page now fetches the months in turn. With 15 groups on three stores, that took the readers from 1 to 2 MB/s and the 500 meters' p99 from 509 and 341 ms to 475 and 285.
With three groups it showed nothing beyond the noise. Many concurrent scans of years still read twelve times what they send. Letting a few finish while the others wait would cure that, but a page waits for its read-ahead while it holds a turn, so that needs another queue.

## Short pages of sums by meter

Only pages of readings fetched the months in turn. Those of sums by meter now do too, for steps of up to an hour. In two alternating floods of 20 s on three stores, with no writes, the p99 of 500 meters' cold day went from 333 and 342 ms to 241 and 200.
The readers got 12 and 10 MB/s in place of 10 and 9.

## Giving way in the bucket

In `8fc8e6cc`, bulk scans keep only a quarter of their requests on their way while a small query of that store waits for the bucket. That needs no timer, and acts most when the bucket is slowest.
These are alternating floods of 15 s with no writes, in which 15 stores, four routers and the cold store shared four cores.

| ms | Without | With |
|---|--:|--:|
| One meter's cold day: p50 | 452, 751 | 212, 170 |
| p99 | 3,413, 6,039 | 1,722, 2,786 |
| 500 meters': p50 | 953, 3,067 | 365, 324 |
| p99 | 4,548, 12,470 | 2,033, 13,541 |

It was taken back, because its cost to a bulk scan beside steady small queries was not measured. With a core for each store, [the cold goal is met without it](a-full-cluster.md#the-final-figures). But **a starved cold store still lets bulk readers delay small cold queries for seconds.**
