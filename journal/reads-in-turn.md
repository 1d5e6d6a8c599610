# Reads in turn

## The problem

Beside lists of scattered meters, streams of whole regions and data going cold, a query for one meter waited for seconds. `tools/readers/run.py` shows it on three stores with a core each:
300,000 points a second go cold after 20 s, 64 clients ask for 500 scattered meters, 16 stream regions, and 100 queries a second ask for one meter. Its cold time is in 25 unmerged segments,
so a list makes thousands of requests to the bucket. Years in merged segments cost far less.

The [fair queue](one-ledger.md) alone did not help. Its classes added up to a third of the core, and a profile showed the rest: reads of the cold store, which other tasks make.
They passed for live work, and hundreds of them were ready to run before any write.

## What each step gained

These are single runs on cores that nothing else used. Times are in ms.

| Step | One meter's p99: hot | Both tiers | The writes' worst p99 | Lag of going cold, s | A store's MiB |
|---|--:|--:|--:|--:|--:|
| The former scheduler | 1,719 | 2,113 | 449 | 38 | 1,054 |
| The fair queue, and a deadline for going cold | 3,427 | 3,531 | 575 | 34 | 592 |
| Lists take turns, and each read of the cold store waits for its query's share | 71 | 274 | 199 | 8 | 3,922 |
| The same with a limit of 4 GiB, which bounds the read-ahead | 32 | 123 | 120 | 6 | 1,562 |
| A scan counts its records. With 1 GiB, 200 clients of lists and 48 streams | 21 | 510 | 90 | 0 | 348 |

In the last run single meters probably waited for read-ahead that lists held, so they now have a part of their own.

The release `4c6f07b7` and `3ee3c9e6` then ran alternately, three times each, on another machine. Its host took time from it in most runs: 104 to 246 s of waiting for the release, and 13, 404 and 46 s for the change.

| | The release | The change |
|---|--:|--:|
| One meter's p99, hot | 7,887; 4,221; 5,013 | 55; 253; 172 |
| Both tiers | 8,474; 4,428; 5,052 | 140; 745; 486 |
| Queries that failed | 86; 2; 8 | None |
| The writes' worst p99 | 4,443; 1,196; 1,123 | 116; 387; 223 |
| Streamed, MB/s | 0.3; 0.9; 0.1 | 20.6; 3.0; 9.6 |
| A list's median, s | 30; 36; 42 | **43; 43; 55** |
| `tools/depth flood`, 200 days and 64 readers: p99 of a hot hour | 55; 94; 40 | 17; **141**; 24 |
| A cold day | 681; 1,495; 541 | 361; 1,042; 463 |
| 500 scattered meters | 1,041; 7,595; 820 | **2,126; 24,160; 3,321** |

**Lists pay for it.** They used to take the core from everything else, writes and going cold included, and now get their share. Where they ask for more than that, they queue.

## Decisions

| Decision | Why |
|---|---|
| A list is a query for over 8 meters, however few each group has | On 64 groups every call of a list of 500 would pass for a quick one |
| A read of the cold store pays in advance: 0.1 ms, and 1 ms a megabyte | Go cannot say what a goroutine has used. My first price was half as high again as the profile showed |
| No page ends for time that it spent queued | On a busy store every small query became a large one. Large pages still end after half a second of their own computing and waiting |
| Large pages shrink as their queue grows | Streams stalled for over 20 s. But a page that had to open its cold scan goes on for as long as that took, or all its time would go into opening |
| A large query waits for memory while the stores answer those ahead of it | A fixed wait refuses in a queue that moves. No bound at all would wait behind clients that do not read |
| A query that cannot grow queues for all that it may ever need | If all waited with a part in hand, none would end. My first version left no room for that whole amount, which its test found |
| Lists weigh 40, where they began with 25 | On a third of a core, beside overdue upkeep, four lists a second waited up to 31 s |
| A page waits for a leader that is slow but getting on | It failed after a second, came back by way of the other members, and was made again. On 30 overloaded machines, each store's calls for pages rose from 42 a second to 378. With that and other changes they stayed level |

## Bulk readers

A scan of a range needs a tile of each window, which for 200 days is up to 6 MB. With 64 bulk readers on stores of one core, more scans are open than the read-ahead holds,
and a page whose scan was closed reads its tiles again. In the runs above, stores read 5 to 60 bytes for each that readers got, and the release 11 to 17. I had made that worse:
opening a scan counted as the page's work, so a page could end at its first meter. These are single runs of `tools/depth flood`, with one core for each process.

| | Readers got, MB/s | Stores read | p99 in ms: a hot hour | A cold day | 500 meters |
|---|--:|--:|--:|--:|--:|
| Opening counts as work | 115 | 430 | 18 | 103 | 924 |
| A page goes on for as long as it took to open | 202 | 321 | 16 | 84 | 716 |
| Large scans may read 320 MiB ahead, in place of 144 | 203 | 270 | 15 | 79 | 661 |

Then 64 clients each asked once for an aggregate of 189 cold days, by meter and day or by five minutes. The machine was busy, so only the outcomes compare.
The release refused 15 and 16 of them in two runs. All were answered in each of three runs. Stores held up to 714 MiB under a limit of 1 GiB.

## What stands in the way

On a third of a core, with going cold overdue, scans get about a twentieth of the core. Shared among 96 streams, that is one page each in over 20 s, so the known script still fails.
Its queries for one meter take under half a second, where they took up to 8 s, but its lists took up to 5.3 and 8.6 s in two runs, since they too are short of their share.
The next design is for a store to serve a kept scan's pages one after another until its tiles are used up, and for routers to begin fewer streams while pages are that slow. Streams would then wait to begin, and not in the middle.
