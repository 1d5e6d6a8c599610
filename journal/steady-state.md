# What does a point cost with every stage running?

## The problem

The published million points a second for each core came from a run of 30 minutes. It had at most one merge, nothing went cold, and its machine had 128 GiB of page cache.
A real cluster reaches its steady state after eight days. The command that was meant to show going cold sent nothing cold, since time stays hot for the change feed's lag too.

## The method

`tools/steady` makes two runs, profiles every process, and gives each sample to a stage by its stack.

| Run | What is real | What is not |
|---|---|---|
| The **fleet**: 40 million meters in their heatwave, for 136 s | The tables' size and cache misses, flushes, memory | Nothing is sealed, and queries find few files |
| The **life**: the same usual rate from 680,000 meters, at 59 times the speed, for 436 s | Each meter's rows in each file, the files of a query, and the page cache that the fleet leaves, scaled | Flushes and files come 59 times as often. A day has two hours, so summaries cost about twice their real time |

Each stage is taken from the run that shows it truly. What a file costs whatever its size is divided by the speed. Queries are spread over the heatwave's points.
The floors add up the loops that we have timed alone, and 0.35 ns for each byte that is moved.

| Question | Options | Chosen |
|---|---|---|
| How do hours become minutes? | Switches in the product; edits that only that build sees | Edits, as for planted bugs. A test keeps them in step |
| How is the page cache capped? | A control group; evicting from outside | Evicting, which needs no privilege. It keeps the newest files, so it drops rosters that a kernel would keep, and errs on the dear side |
| How are stages told apart? | `perf`; Go's profiles | Go's, which need no privilege either. They miss the kernel's threads |

**The first version flattered queries.** It audited 20,000 meters at either size, so in the small fleet the meters of a list shared their pages, and a query cost 1.4 ms.
With the same share as at full size, only half the queries were answered, after waits of minutes. That run met every gate, so the bench now has one for queries.

## The table

These are nanoseconds a point over all replicas, with large requests, 500 queries a second, and four cores that nothing else used. Other work shared the disk and the host. Each cell is one run, and alike runs differ by a fifth.

| Stage | From | Before | After | Floor |
|---|---|--:|--:|--:|
| Router | Fleet | 182 | 175 | 77 |
| Leader's check and numbers | Fleet | 57 | 50 | 15 |
| Raft and the log | Fleet | 41 | 34 | 20 |
| Network between nodes | Life | 46 | 48 | 25 |
| Apply, twice | Fleet | 84 | 94 | 20 |
| Flush and checkpoint | Fleet | 44 | 47 | 10 |
| Seal, with layers | Life | 89 | 90 | 25 |
| Merges of blocks | Life | 65 | 61 | 18 |
| Copies: reading and writing | Life | 40 | 41 | 15 |
| Uploads and the cold store | Life | 55 | 50 | 6 |
| Summaries and their merges | Life | 81 | 66 | 12 |
| Scrubs | Fleet | 3 | 2 | 5 |
| Queries | Life | 185, with half unanswered | 249 | 75 |
| Runtime, control and other | Fleet | 31 | 35 | 24 |
| **Sum** | | **Over 1,003** | **1,042** | **347** |
| Resident bytes a meter | Fleet | 292 | 322 | |
| Worst p99 of a window, ms: fleet; life | | 104; 247 | **2,358; 1,176** | |
| Queries answered in the life run | | **52%** | **86%** | |

"Before" is the first commit with the bound of filed times. The runs after had a full test suite beside them, on the same disk. Neither life run counts, since its queries fell behind.
The fleet run after stalled once for 2.4 s, with idle cores, and we did not find out why.

A later life run let overdue work gain weight at the run's speed, as it would in a real cluster. It answered every query and had no arrears, and gives a sum of 1,039 with 258 for queries.
It does not count either. The four cores were full during each handover, when queries waited up to 17 s and a window's p99 was 783 ms.

## What each change gained

| Change | Measured by | Before | After |
|---|---|--:|--:|
| Shuffled lines: ids are sought among the tags around a few anchors | The leader's stage for 20 million meters of pooled, shuffled collectors; three alternating runs against `4c6f07b7` | 276 to 281 | 139 to 197 |
| Shuffled lines: aiming at cells and reading numbers have no branch that they mislead | Apply in the same runs | 188 to 249 | 132 to 203 |
| The same two | `BenchmarkWindow`, one replica, three alternating runs: leader; Apply | 143 to 173; 69 to 82 | 108 to 121; 50 to 55 |
| Linked inputs are not read again to prove them | Their share of the seal's and the merges' profile | 8 | 0 |
| A scarce page cache is kept for the runs | A query, in ms, in one brief run each. The second had no merge in its sample, so that is too much. With three times the cache it was 1.59. The whole life run still reads 87 B a point and takes 2.0, so the gain there is not shown | 1.93 | 1.10 |
| [Unusual points](recall.md), and [the gaps of an outage](outage-gaps.md) | | | |

The bounds of filed times cost a calm flush about 3 ns a point on each replica at first. Their loop has since been tightened, and not timed alone.

In those three alternating runs, four clusters shared one disk, and the host took up to 7% of the processors in half of the runs. Every audit was clean, and no run on either side met the gate for waits.

| Nanoseconds a point, with the round's other changes | `4c6f07b7` | After |
|---|--:|--:|
| The fleet run, large requests | 735, 739, 624 | 708, 694, 561 |
| The fleet run, 20 million meters of collectors | 1,462, 1,552, 1,385 | 1,343, 1,319, 1,060 |
| A brief life run. Queries fell behind in all but the last on the right, and then cost less | 1,163, 1,008, 1,098 | 1,153, 1,100, 1,016 |
| Resident bytes a meter, large requests | 296, 314, 286 | 309, 311, 290 |

## What stands in the way

**The cost of large requests has hardly moved.** No stage has over a quarter of it, and the profile within each is flat.

- **A query reads a page of every file of its time.** The mix asks for eight meters on average, each in about ten runs, a roster and three blocks. With every run cached that is 0.8 ms, half of it in system calls.
  The router and the calls take about 0.6 ms before any file is read. So 0.8 ms in all cannot be reached by the layout alone.
- **Queries and sealing feed on each other.** A late seal leaves more runs, which fall out of the cache and make queries dearer, and those go before the seal. That is how the life run fails when the cores or the disk are full.
  The next thing to try is to give the early seal a class that ranks with flushes.

| Considered | Why not |
|---|---|
| A file for each span, with a slot for each flush beside each range of meters | One read serves a meter, but it takes 11,000 random writes a second |
| Merging runs in pairs | By our count it saves 50 ns of queries for 20 and another copy of each point |
| Direct reads in batches | About 0.4 ms of an uncached query. It needs a second descriptor and kernel contexts, and gains nothing where runs are cached |
| No largest block, or no copy of hour blocks in the bucket | 27 and 11 ns. A week's read would take eight times the pages, and a repair could not use the bucket |
| CRC-32C in place of MD5 for uploads | 25 ns, but the MD5 is what ties a body to its signature |

None of those was built.
