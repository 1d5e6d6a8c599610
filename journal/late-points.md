# Late points

## The problem

A group took no point below its floor, 15 minutes behind cluster time. Tried as a utility would, a six-hour outage of the collectors lost 96% of its readings, and a daily file lost all.
Collectors drop what is `too_old`, so each outage of our own that passed 15 minutes was a loss too. Two more refusals were final only for that reason: a new meter with no room, and a live
point under slow clocks. Retrying either would have held up a collector until its other points were too old.

## Where a late point goes

| Option | Outcome |
|---|---|
| Raise the late window to 7 days | Not built. Invented ids would fill the table of meters for a week, and nothing would be sealed for as long |
| Salvage's `add`: a small layer, folded into its block | It existed. Each one voided the merge or handover of its time, and folding one point rewrote a block of up to 8.7 GB. Its writer is now deleted |
| Compare in Apply, as live points are | Not built. Each look-up costs microseconds and perhaps a read, and live points would wait behind it on every replica |
| **Annexes, cut by when points were posted, and compared at the leader** | Kept: [the format](../docs/formats/annexes.md) |

## Where we left the first design

The design on paper had a call of its own, merges by the clock with intents, and sums that subtract.

| It had | We built | Why |
|---|---|---|
| A separate call for late points, and a way for points to change paths | One call. The router only has a second lane, and the store splits a call at its floor | Router and store never agree exactly on the floor, so the store must handle both kinds anyway. Relays and detours needed no change. Any `TooOld` from the log simply goes on to the late queue |
| Merges at 15 s, 5 min, 1 h and 8 h of posted time | Merges of 16 neighbours, and of each period that has ended | Cluster time stands still while control is away. Merges would have stopped, and the lane with them |
| An intent, and a majority that fetches each merged annex | Neither | Every replica has the inputs, and the output's bytes follow from them. It fetches the output or makes it |
| A handover's intent closes its time, and the snapshot must follow the intent | A bound that only rises, and the handover names the one in its snapshot | Intents end with each leader, and a handover of nothing has none. The bound needs no lifetime, and the catalog checks it where it could only have trusted the order |
| Sums subtract the rows that an annex overrides | Each row says which fields it had before, and a sum adds only the others | Values are only ever added, so nothing need be taken back, and extremes stay exact. Corrections will need more |
| At most four postings a second | A pace by size | See below |

A first idea was to void a handover if any annex that was posted after its snapshot has some of its time. A merge joins old rows with new postings, so under a trickle that would have voided every long handover.

`model/annex.pml` has 402,000 states, and ten weakenings that each fail. At first the weakening "a posting takes effect whatever was posted since" passed, because the model had only one proposal at a time.

## What the tests found

The engine agreed with a plain map at the first run, and the simulator's first 40 seeds failed only in restores, which did not know annexes yet. The fault run on real processes then found a doubled point that
280 seeds had not. A power cut left an unanswered point in a log's tail, the client sent it again as a late one, and salvage then added it to the block, since `add` did not see annexes. Salvage now posts.

## The cluster's own trouble

"No room" is now always retryable. After a late window the point is late, and needs no place in the table of meters, so a collector that shares its batches with invented ids falls that far behind and loses nothing.
With `--max-age` at the late window that collector loses points, as it did before the final refusal was introduced.

A point ahead of the cluster is retryable while the clocks may be slow. That replaces a count of the meters that were ahead in each request, which could not tell three live points from three fast meters.
One bound stays: a point that is ahead by over a quarter of the age limit is `future`. Otherwise one timestamp in the wrong unit would hold up its collector for an hour after each upgrade.

## What it costs

All figures are single runs on three cores of a machine that others were using. Nothing was run at the full size.

`BenchmarkLate` in `internal/storage/hot` gives one thread's time on the leader, for 100,000 meters and 120 rounds. Written bytes are those of the log and the files of one replica.

| Load | Comparing and posting | Merging | Written a point | Most annexes | One meter's day |
|---|---|---|---|---|---|
| None | | | | 0 | 7 µs |
| Meter by meter | 0.19 µs | 0.11 µs | 3.6 B | 25 | 45 µs |
| In order of time, all collectors at one time, no vacancies | 1.1 µs | 0.45 µs | 19 B | 25 | 59 µs |
| The same again, as repeats | 0.71 µs | | | | |
| In order of time, each collector at its own, no vacancies | 3.8 µs | 0.37 µs | 19 B | 25 | 83 µs |
| The same with vacancies | 0.94 µs | 0.39 µs | 19 B | 25 | 83 µs |
| 1.6 million lone points of six days, 270 to a posting | 23 µs | 4.1 µs | 67 B | 45 | 59 µs |

The first version of that benchmark had all collectors at one time, so no earlier annex overlapped a batch, and **vacancies** looked needless. They are what the leader remembers of the time in which a meter has no points.
It looks ahead only for a meter that sends new points twice in a row, so a trickle or a resend does not pay for it.

`wattshed bench --meters 150000 --backlog 6h` sent 18.5 million late points to three stores and a router, with the generator on the same three cores. Each audit was clean.

| Backlog | Points a second | For each CPU-second of all servers | Live p99 meanwhile | 5.8 billion would take |
|---|---|---|---|---|
| In order of time | 796,000 | 582,000 | 56 ms | 2.8 core-hours |
| The same again | 315,000 | 283,000 | 56 ms | 5.7 core-hours |
| Scattered ids | 776,000 | 455,000 | 73 ms | 3.5 core-hours |
| Meter by meter | 818,000 | 638,000 | 57 ms | 2.5 core-hours |
| The same again | 1,144,000 | 932,000 | 64 ms | 1.7 core-hours |

Half an hour on 16 cores is 8 core-hours. The last column flatters the full size, where a row is merged once or twice more and the files do not fit in memory. The bench's backlog also lies before the cluster's first block.

## Pacing and order

Postings of under 2,048 points first came every 100 ms. A lone collector whose 5,000 points touched three groups then got 50,000 points a second from idle servers. The pause now shrinks with the posting's size.

Under a flood of invented ids with old timestamps, an honest request with one late point waited 380 ms behind the queue, and 1.7 s on average in a flood four times as long. Every second batch now has only the calls of
a few points, which brought the first figure to 100 ms. That flood needs no memory for each id: 7.3 million ids of 112 bytes left stores of 384 MiB at 333 MiB. It ran at only 30,000 points a second, probably because each id is looked for in every annex.

## At the fleet's size

[The benchmarks](earlier-figures.md#a-backlog) have 40 million meters with a backlog of 20 minutes. Before the new open window it ran at 4.0, 4.6 and 4.8 million points a second, so that and the two changes below made no clear difference.
My first six runs had a second cluster on the same disk. They gave 2.9 to 3.5 million, with live p99s of 376 to 1,066 ms, so a backlog yields the processor and probably not the disk.
In 2 of the 12 runs the audit failed, since a replica was still catching up.

- Vacancies were a map of strings that took 6% of the servers' time. They now hold no pointers, and most are found by their order. That was not timed by itself at one size.
- One row that added a field made sums scan its whole annex. A second file for such rows would have changed the catalog, the mirror and salvage. Instead the totals leave out prior fields.
- A test sometimes found data still hot after a minute, and we guessed at a leader that never seals. The catalog showed 2,800 revisions: going cold was crossing the empty time under a sparse annex one width at a time. It now searches for the next point.

Most of that backlog was not late. [A deep backlog](deep-backlog.md) and [postings in flight](postings-in-flight.md) go on from here.
