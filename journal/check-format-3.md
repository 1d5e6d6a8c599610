# Checking cluster format 3

Someone who wrote none of the product's code checked the in-sync rule, the two times, late points, the change feed, the importer, strict reads,
restores and the upgrade, as each landed. This entry says what the harnesses learned, what was run, and what that found.

## The harnesses

The simulator used to shelter a node and all of control while it put that node's disk back, and its operator accepted one kind of declared loss. So it could
not see the faults that cost points. It now has these:

| Addition | What it does |
|---|---|
| Forgetful trials | A group goes on without some members, which are dead, cut off, paused or stalled. One disk of any role is then put back or emptied, often in a power cut of all. It meets only those that were left behind, for up to 100 s, while clients read and resend other values. Slow syncs, retirements and all other faults overlap this |
| No excused loss | Any known loss fails any ordinary trial |
| An operator for waits | It gives `recover --without` only for nodes that are lost for good, and fails the run if the witnesses' record makes that wait needless. After a power cut that kills a store, only three bare nodes may wait, and they must |
| Long jumps | Control's clocks, or all, are wrong by 15 s to 3 years, for up to the whole storm |
| A consumer of the feed | Each point comes once, and again only with more fields |

The fault run has the same old disk, long wrong clocks on all nodes, a consumer of the feed, and points, repeats, fields and rival values for closed time.
It always has a router with a folder, and so a witness. So it gives no command for a wait, and any lasting wait fails it.

A third checker was a script that shares nothing with either, and is not kept. It sent live, late, resent and conflicting points to real processes, read
them back during faults and scheme changes, and held each answer against its own record.

They do catch the old bugs:

| Before the in-sync rule | Result |
|---|---|
| 120 forgetful seeds | 36 failed: 25 terms won twice, 5 lost points, 2 changed values, 4 declared losses |
| Two fault runs of 150 s on `d5497f8` | Both failed, with 178 and 30 missing points in answers, declared losses and a forked timeline |
| The script, on three nodes of `d5497f8` | The third bad disk gave two acknowledged values for one point |

## What they found

| Finding | Found by | Cause |
|---|---|---|
| **A point stored twice** | The script, before late points were switched on | A power cut left an unanswered write in one log. Its sender repeated it as a late point, and salvage then added it to a block without looking at annexes. 280 seeds had missed it |
| **A declared loss after one old disk** | A forgetful seed | A group that had never had a partition was rebuilt, with a loss from 1970 on |
| **Live points refused as `future`,** in four ways | Long jumps, about 1 aimed seed in 100 | Clocks went back while the live time still lagged a stop; a new leader answered before its first reading; most clocks, or only control's, were slow while the nodes' count of time fell short |
| A new replica that never joined | A forgetful seed | The former leader passed on its request for a read index with its own remarks. The new leader then took it to be following, and never sent it the lineage |
| Five members that waited for an operator after a power cut | The operator's rule | Three of them were the witnesses, and none counts itself |
| Control without a leader for 47 s | Old disks with slow syncs | A node gave no proof while it set its replicas aside |
| Points stored beyond `max-future`, with right clocks | A fault run with old disks | After a stop of all nodes, one leader of control followed the lag, and the next got the same time again from a node's count |

Their owners fixed all of these.

## What was run

These are from after the in-sync rule. Real processes shared five cores with two or three other clusters, so the loads were light, and say nothing about peak traffic.

| Run | Result |
|---|---|
| 1,780 new seeds of all six ordinary kinds, with late points, 600 of them forgetful | One failed, with the last of the `future` refusals |
| After its first fix, 512 seeds of the same kinds and 480 aimed at clocks and power cuts | All passed |
| 14 fault runs of 3 to 7 minutes: plain, old disks, clocks, `-lasting`, `-small-disks`, `-restful`, `-ruinous` and 20 stores | 11 passed. One showed the last finding above, and two showed mistakes of mine, below. The mode for relays was not run |
| The script under mixed faults, 7 runs on three to ten nodes, with about 790,000 acknowledged lines | The doubled point, and the brief declared loss below. Nothing else |
| A power cut that kills a store | With a fourth node, writes went on after 6 to 15 s. Three bare nodes waited, named the command, and lost nothing |
| 160,000 points of six days in any order, with repeats, added fields and conflicts, against a map | Every outcome and every kind of read agreed, with a store dead, after a stop of all, restored from a backup, and cold. So did the feed |
| Each of the three releases, upgraded with summaries, late points into its blocks, its backup restored, and a restore from its cold store | No wrong count, extreme or sum. A restore is refused while the source runs, and declares its cut-off |
| About 25 CSV and gzip files, and 50 reads and `/query` statements with wrong or odd parameters | Each was read rightly or refused with its cause, but for the last two points below |

## My own mistakes

- The first harness kept syncs slow until a retirement had ended, and so demanded progress during a fault. Ending them first hid control's 47 s without a leader, so that has a directed test.
- I landed a check that took a restore's cut-off for a false loss. It failed about one seed in six for a minute.
- The first consumer of the feed owed every version of a point, though the feed may skip one that is superseded. That failed 8 of 140 seeds.
- After clocks have been far ahead, a scheme change may rightly be refused, and a point may not expire within the run. The trial excuses those only if a pledge or a point is that far ahead.
- The fault run first expected good health after mended clocks without `accept-clocks`. With a long hot retention the cluster takes minutes to follow them back, as documented.
- It also took 503s for lines from fast clocks for an outage, once the cluster began to put those off while its own clocks are in doubt. They now need only a health that is not `ok`.

## Seen, and left

- With one failed store, a line that conflicts may get `unavailable` in place of `conflict`, so its request gets a 503. That was 1 to 5 requests for each failure, and `d5497f8` does the same. With no conflicting lines, 30 single faults refused nothing.
- A restore from the cold store calls time lost only up to its own present. A point that wrong clocks had let in ahead of that is missing from a read that says `complete`. Nothing in the bucket shows such a point, so the trial now excuses it.
- A store that `recover --without` gave up, and that came back with its disk, made reads say `lost` for 5 s, until its copy was salvaged.
- In a CSV file whose rows leave out empty last cells, a row that has lost a middle cell is stored with its values shifted, and nothing says so.
- A gzip file with zeros after its end is refused as damaged, though `gzip` reads it.

## The last check

On `8c5566b`, three fault runs, the script on three bare nodes, the six days of late points against a map, and the upgrade from `d5497f8` were all clean.
