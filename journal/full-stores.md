# Reads and writes on a full store

## The problem

On [100 one-core machines](where-the-time-goes.md), one meter's p99 was 17 s and 1,615 queries failed, while stores were 65 to 80% busy. In a collapse a store got 230 calls of queries a second, where 42 were needed.

**My first attempt did not show it.** Beside a program that only doubled each store's cost, stores were 98% busy and one meter's p99 was 39 ms. On those machines the outside load is in the path of each packet.
So `tools/readers/tunnel.py` passes a store's packets through a process on its core, at the same prices, and `full.py` runs the benchmark's own mix on four such stores. A new counter says what pages wait for.

## The cause

| Second | Calls a second | Lists that waited for a turn | For the processor or the bucket | Small pages that waited | The lists' % of the core |
|--:|--:|--:|--:|--:|--:|
| 140 | 49 | 0 | 0.3 | 1 | 2 |
| 170 | 156 | 91 | 16 | 2 | 4 |
| 230 | 512 | 824 | 16 | 4 | 4 |

**One meter was never slow on the store.** The benchmark has 256 queries open at most, and counts a wait from when the query was due. Lists filled those places. The samples of the separate machines agreed: three of 30 stores had 74 to 219 calls open, and the others about two.

| Cause | Cure |
|---|---|
| A list kept its turn while it waited for the log and for its majority. Eight turns of 150 ms allow 53 pages a second, so one store queued 74 calls while it was 27% idle | A turn covers only the making of the page |
| Lists weigh 40. Beside two overdue duties that is an eighth of the process's time, and the process had a third of the core | Queries gain weight in proportion to what duties gain. Duties are the cost of writes, so writes pay |
| Each waiting call was repeated every 2 s, or 0.75 s, and woke twice a second. Each router pinged a slow store twice in 2 s | A repeat is held for 5 s, and nothing polls. Routers take turns at early pings |
| A query was billed for all that its thread did while it was blocked on a lock, up to 20 ms. On a store that became full, the bill for a call rose from 0.9 to 2.5 ms within 10 s | A query's slice costs 1.5 ms at most. That cause is inferred, since no profile covers the moment |
| A small query gave up after 2 s without memory or a place, and after 8 s without a slice | It waits while its store says that it is busy, until its own timeout |
| Then thousands of queries for one slow group could hold all of a router's memory for small ones | Memory for first pages is divided fairly among groups. That replaced a guess at which groups were silent |

The first three and the fifth came together, and were not timed apart. With them the next run on 100 machines had no failed query, and one meter's p99 was 0.7 s. Lists still took 25 s at the 99th percentile.
They then waited 0.6 s a page for the cold store, on stores that were 60% idle. Its two cores had 2,900 reads a second and 50 MB a second of uploads, and its disk filled.

## Bytes that nobody paid for

Only the sender of a copy paid for its bytes. Its receiver did not, and neither did uploads to the cold store, nor reading those back. Once data went cold, the tunnel was busy for up to a second at a time, with 22 MB of one read-back.
Now each duty's bytes wait in order, and flow only as fast as time stays spare. A rule that let a store with light live work send freely is gone: a store that its tunnel starves has little live work, and so sent more.

The writes' worst p99 while data went cold was 10.2 s before, and 0.63 s after, in one run each. The tunnel had no priority in those two. With the priority that it has on those machines, it was 0.34 s.
Large answers still do not pay for their bytes. At 6 ms a megabyte they would slow down wherever nodes share cores and the network is cheap.

**Live work also waited for the scheduler's own mutex,** up to 48 ms, to read its spare time. A job had lost the core while it held that. The figures are now published.

## A query behind what others were owed

Beside lists and streams, a hot query still waited 150 ms at the 99th percentile, nearly all of it for its first slice. After a burst of live work each busy class is owed up to 100 ms, and a query started only 10 ms behind live work, so all of them went first.
Giving lists more weight had made that worse, from 74 ms. A short query now starts ahead of whichever class is furthest behind. That alone took `tools/readers/run.py` from 150 to 32 ms hot, and from 349 to 83 across tiers, in one run each.

One meter's reads of the cold store also waited for a connection, in order of arrival behind all those of the lists. Scans now share the 256 connections fairly. Beside 16 lists, a dozen reads take at most 4 round trips in a test, where they took 12. That was not timed on a distant bucket.

## Results

These are single runs on cores that nothing else used, on a machine that was busy otherwise. Every answer was checked, and none failed. Times are in ms.

| `tools/readers/run.py` | One meter's p99: hot | Both tiers | The writes' worst p99 | A list's median, s | Streamed, MB/s | A store's MiB |
|---|--:|--:|--:|--:|--:|--:|
| Before: 64 clients of lists, 16 streams | 74 | 251 | 103 | 42 | 11.8 | 902 of 4,096 |
| After | 32 | 83 | **190** | 44 | **7.7** | 1,067 |
| After, with connections shared fairly | 39 | 75 | 154 | 42 | 9.6 | 1,177 |
| After, with the idea on starting below | 44 | 77 | 183 | 39 | 7.9 | 1,060 |
| After, with the idea on fetching below | **53** | 89 | 146 | 42 | 6.5 | 1,048 |
| After: 200 clients of lists, 48 streams | 31 | 59 | 101 | 83 | 1.2 | 417 of 1,024 |
| After: 64 large sums of cold time, all answered in 27 s | 26 | 59 | 132 | | 15.1 | 651 of 1,024 |

Lists now take 33% of the core, where they had 25, and streams and going cold pay for that.
`tools/readers/full.py` gave the writes a p99 of 134 to 355 ms, with 4 of 26 windows over 250, and one meter 187 ms. Before, it gave 179 to 347 with 8 such windows, and 106 ms. But that run had made hardly anything cold by its end, so its queries had less to do.
What a trace still shows there is time stolen by the host, and no wait of live work for a lock that is over 5 ms.

## What did not help

| Idea | Outcome |
|---|---|
| A store has one thread more than it has cores, so a job takes the core for vacant while one live task runs. I tried waiting for that task too, and having no such thread | Over 75 s the middle window's p99 was 111 ms as it is, 100 and 112. One meter's was 73, 74 and 75. Nothing changed |
| Live work may run for 100 ms before a duty claims its share, in place of 10 | Copies lost a tenth of their floor in the simulator. It was never timed |
| No ping before a read's answer is overdue | A cut of the bulk connection alone then cost 1.5 s, and its test failed |
| Every class, and not only short queries, starts beside the one that is furthest behind | Scans still got 4% of the core, where their weight allows 8. I did not find why |
| The first 8 ms of a small query's fetching do not count against its rank | The classes' times did not move |

## Streams on a third of a core

`test/known/long/bulk-readers-beside-going-cold-hold-up-small-queries.py` still fails, and no order of work can pass it. With no stream and the whole core, its busiest store needs 9% for writes, 20% for small queries and lists, and 17% to go cold. The script leaves it 33%.
Two thirds of the small queries' time goes to 700 reads of the bucket a second, in a dozen unmerged windows. It needs those reads, or going cold, to cost half as much.

Large pages are now sized by the work that their store has really been doing, and not by its cores, and end after 2 s if others wait. But a stream's first page needs a tile of every window, whatever its size.
Short lists pass long ones, so once lists ask for more than their share, those of 500 meters wait longest. Their longest wait was 31 s, and 59 s before these changes, in one run each.

## What remains beside the ledger

Gone are the guess at silent groups, three limits by which small queries gave up, the polling in queues, and the rule for light stores.

| Mechanism | Why the ledger cannot replace it |
|---|---|
| The beat's pace, in a store | It counts callers. A store that is only busy would save little by asking them to call less often |
| A router's gaps between refused calls | They now begin only when 2,048 calls wait at a store, or 256 first pages of large answers. A refusal costs as much as a small page |
| The poster's restraint, and a copy's rest after a slow sync and its highest speed | They protect the disk, whose spare time nothing counts |
| The rate of a node's copies, a copy's width, an answer's window, and the window of uploads | They protect links, likewise. Uploads may still queue 0.4 s ahead of a query's reads at a full cold store |
| The pace of polls and scouts | It bounds what many routers send to one node, which none of their ledgers sees |
