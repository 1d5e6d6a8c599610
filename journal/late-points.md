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
