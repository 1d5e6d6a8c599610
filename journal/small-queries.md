# Why a small query costs a millisecond

## The problem

The goal was to halve a small query's processor time. After [one attempt](block-costs.md) it was no lower. A second did no better, and [a third](#lists-read-each-page-twice) took off three tenths. This entry says where the time goes, and what each remedy gave.

All figures are from a busy virtual machine, where alike runs differ by a third. So the programs that are compared ran at the same time on the same three cores, each with 30,000 meters,
time running 30 times as fast, and the benchmark's mix of queries with its ranges scaled to match. A query's cost is the servers' time less that of a spell without queries.

## The floor

A query wakes four threads: the router's, the leader's, that of a follower which confirms the lead, and the router's again. Three Go programs that do nothing else cost this much, in µs, at about 400 requests a second.

| | One process | The chain of three |
|---|--:|--:|
| Raw reads and writes of a socket | 80 to 103 | 188 to 231 |
| With `net/http` at the front | 204 to 235 | 278 to 387 |

One meter's half hour lies in about 18 files: nine runs, a roster, five blocks and three layers. After a pause of 2 ms, a read costs 3.5 µs if its page is cached and 17 if not. So with `net/http` the floor is about
**0.4 ms cached and 0.65 uncached**, before any row is decoded or spelt. `tools/querycost.sh` gave 1.2 to 1.4 ms uncached, so half of that is the floor itself.

## Where the rest goes

A query that finds no row costs 680 µs, and the mix 870, both cached. In a tight loop in one process, a query takes 30. The difference is cold caches: formatting the date of an answer took 3.5 µs, and
getting a file's descriptor 0.3. Each of some hundred functions pays a microsecond or two, so the profile is flat. Allocation is about a tenth in all, at 12 kB each on the router and the store, with no large part.

## What was tried

| Change | The mix, µs, against the unchanged program beside it | Verdict |
|---|---|---|
| Fetch the first page on the request's own task | 999, 968, 967 against 992, 989, 947 | No gain |
| One thread in each process, which bounds what any removal of hand-overs can give | 854, 872, 861 against the same | 12%, and twice the wait |
| Huge pages for the heap | 935, 924, 938 against the same | 4%. A kernel with `transparent_hugepage=always` does it anyway |
| Huge pages for the program's text | 982, 916, 743 against 1,037, 954, 751 | 3%, on recent kernels only |
| Both | 719, 744 against 757, 817 | 7% |
| Routers send their calls together every 10 ms | 757, 822 against the same | No gain, and 5 ms more to wait |
| Every 20 ms | 697, 768 against the same | 7%, and 10 ms more |

Each was a few lines, and none was kept. At 500 queries a second on three stores, a batch of 20 ms has three queries for each store, which is too few to warm anything.

Reads were tried apart, in a C program that made a batch from 16 files every 2 ms. These are µs a read.

| Reads in a batch | 6 | 16 | 48 | 16, cached |
|---|--:|--:|--:|--:|
| As now: try all, then wait | 24 | 17 | 11 | 3.5 |
| The same in one `io_submit` | 24 | 16 | 11 | 3.7 |
| Direct reads in one `io_submit` | 19 | 11 | 6 | 8.6 |
| Asking `cachestat` which of the two to use | 1.6 | 1.2 | 0.7 | 1.1 |

Direct reads would save about 8% of an uncached query, and need Linux 6.5, a second descriptor and aligned buffers. I did not build them.

## Wrong guesses, and what is left

I expected hand-overs between tasks to be most of the cost, since the scheduler's functions had a quarter of an empty query's samples. Most of that is the four wake-ups, which stay.

Two changes of design might each give a tenth, by the profile. A router could send its call through a follower, which adds its term and passes it to the leader. That saves one message and one wake-up, with no clock.
And runs could be merged before they are sealed, which would halve the files and cost the writes a second pass.

## Lists read each page twice

In the life run of `tools/steady`, the one query in twenty that adds up 100 meters took half of the stores' time for queries. A meter is sought in about fifty runs, of which ten have it.
Once any page had missed the page cache, a list tried the pages of its next 32 meters to start the device, and threw away those that were cached. So it read them, and tested every filter, twice.

A list is now planned 16 meters at a time. `BenchmarkSmallQueries -meters 200000` gives the scans' µs for the bench's mix, in one run of each beside the unchanged program.

| Change | Cached | Runs cached | Uncached |
|---|--:|--:|--:|
| Pages that were tried are kept, and a page lists only the wanted meter's pieces. The lists were scattered | 388 to 385 | 672 to 620 | 1,003 to 971 |
| That, and pages of a run within 8 KiB share a read. The lists have every 500th meter, as the bench's do | 385 to 380 | 665 to 613 | 1,053 to 855 |
| The same, and blocks join reads within 24 KiB. **Not kept** | 414 | 648 | 882 |

With 30 scattered meters, where no reads are joined, the second row gains only 3 to 5%. A missed page of a block costs 13 µs however it is asked for.

Then `tools/steady -only life -brief` ran alternately on `7760f976` and `a21808d1`, on four cores of an idle machine. Every audit was clean.

| | Before | After |
|---|---|---|
| A query, ms of processor | 1.62, 1.97, 1.91 | **1.15, 1.49, 1.34** |
| The total of 100 meters: p99, ms | 80, 2,328, 140 | 34, 132, 53 |
| One meter's p99 | 22, 68, 32 | 15, 61, 26 |

The second run before missed the gate for writes. I had expected a tenth, from the first table. That has each kind of file either all cached or not at all, and so hides much of the waste, which needs a mixture.
**The goal of 0.8 ms is still missed.** The router takes 0.27, and a third of a cached scan is the kernel's copy and look-up of each page. Direct reads of blocks would save about 0.13, by the table above, and were again not built.

## Messages

On 100 machines a query made 2.5 calls to groups, and I suspected retries. With one generator it makes 1.16. Nine generators each have a ninth of the meters, so their lists span nine times as many partitions.
A query makes one call to each group that it touches, and a busy leader's confirmation already rides on an entry. Nothing was left to cut.
