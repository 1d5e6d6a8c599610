# Checking the new window, summaries, reads, failover and repair

Within two hours the router's parser, the open window, the log's entries, the summaries' format, the queue of reads, failover and repair were all replaced, and fields
could be added. Someone who wrote none of that checked each as it landed. None of these runs showed a lost point or a wrong answer from the new code. One request could kill the stores, and four other faults stopped service.

## What the harnesses lacked

The simulator had 40 meters with ids of five bytes, three fields and one range of voltages, and asked only for readings and each meter's sums. The fault run has three fields too.
So neither would have met a table that forgets meters, a value that outgrows its lane, or a stored total.

Even seeds of the simulator now have meters that come and go, ids of up to 128 bytes, round stamps, values whose digits change every 4 s, and mixed fields that grow to 64 under faults.
They also check sums over many meters and the latest readings. Ruinous trials get the same points, so salvage and holes in logs meet them.

A second checker, which is not in the repository, shares no code with the system or the fault run. It drives real processes, and holds each answer against its own record.

| Part | What it covers |
|---|---|
| Points | Short and long decimals, -0, 5e-324, 1e290 and the neighbours of powers of two, each spelled in several ways. Stamps in four units. Ids that differ in one byte, begin others or end alike. Very fast, new and vanishing meters. Any of 64 fields |
| Again | Whole requests, requests with one line changed, added fields, rival values one bit away, and points up to 400 days late |
| Questions | Readings, aggregates by fixed and local steps, `top`, `band`, `latest`, `silent`, `meters` with pages, the change feed and PromQL, while the hot retention shrinks |
| Faults | Kills, pauses and cuts of any nodes, kills of all, an old or empty disk, retirements, scheme changes every few seconds, and an upgrade from each release under load |
| Copies | An export and a backup, each with a store killed, and restores from the backup and the cold store, all compared row by row |

A point that is in flight during a read gives each summary a lower and an upper bound. In a run, 41% to 99% of the summaries had none, and so had to be exact.

## What they found

| Finding | Found by | Cause | Now |
|---|---|---|---|
| `/v1/latest?meter=a&after=b` ended stores, or left a core spinning | The checker | The router asked for the empty id, which matched a cursor that had ended | Fixed |
| One cut link filled 200 MB disks with log, and writes were refused for good | An old bug's script | Short segments of the log reused large files. Ids with a shared ending also took more room than before | Both fixed |
| Five replicas waited for an operator, though the witnesses' record named three living members | Seed 2000000004 | A leader with a slow disk left itself out of its record, and then nothing could vouch for its followers | Fixed |
| Control never committed again, after all nodes had moved and one member restarted | Seed 250000117 of `f987d03b` | The others forgot that member's new address, and the new leader counted as caught up, so no one looked again | Fixed |
| `recover --without` took over 30 s | Seed 750022053 | It waited for a member that was silent | Fixed |
| Health was still degraded a minute after the last doubted stamp | The fault run | The router showed that problem for the whole minute | Fixed |
| A data race on a replica's applied index | The checker, on a build with the race detector | A checkpoint wrote the same value again | Fixed |
| With syncs of 0.6 s and a dead store, most late points get `unavailable` | The fault run, `-lasting -seed 105` | Not traced. Its script has 266 of 300 requests refused, and 277 before these changes. Live points are stored | Open |
| A rebuilt group had no leader for 2 minutes | Ruinous seed 5000026023 of `7f2323ec` | Two disks were put back. Control rebuilt the group from one of them, which was then found to be old and set aside | Open; a disaster |
| Three points were stored up to 12 s ahead, with `max-future` at 10 s | The fault run, `-small-disks -seed 107` | Not traced. All clocks were a day slow | Open |
| As a store fails, a conflicting line gets `unavailable` | Known; it now has a script | The first attempt may lie in a log | Open |
| Reads say `lost` for about a second when a store that was given up returns | The same | Its unacknowledged last write is declared before it is salvaged | Open |

Two failed seeds from before were the harness's own. In 277 a drill wrote while the original was down, which is outside the promises, and the check for declared losses came 0.2 s before the
trial's operator accepted that one. The check now excuses just that loss. In 2110 every disk was lost before salvaged points had reached the bucket. The restore rightly declares them, and the trial still
fails on that; no later seed did. Seed 2000000132 could not be replayed, since its build is gone, but its description fits "quarantine: declare no loss for a copy from before its group was live".

Fourteen scripts of old bugs no longer worked, and none of those showed a regression. Five expected a restore from the cold store to declare nothing, and five expected one old disk to cause a fork.
One expected an hour-old point to be refused, one cut off a group's witnesses, one founded groups on dead stores, and one loses a race at times. Thirteen were restaged, and all hold.

## What was run

Everything shared four cores, so the loads were 2,000 to 20,000 points a second, and say nothing about peak traffic.

| Run | Result |
|---|---|
| 3,550 new seeds of all kinds, on seven commits | Two failed, both above. A third failure came from a short run of the usual seeds |
| 22 runs of the checker: 12 million acknowledged lines, over 50,000 answers, up to 96,000 meters | No wrong data. Its two complaints about data were a `silent` answer of `af08deb` itself, and the stated limit of PromQL on buckets that `0e7b62a` wrote |
| 12 fault runs: plain, `-small-disks`, `-lasting`, `-restful`, `-ruinous` and relays | No promise on stored data broke, but only two passed. Five had answers later than 4 s, among them both with relays, whose 75 processes need more cores. One of those also paged no one. The other five are above |
| About 155 scripts of old bugs | One regression, above. Three for relays could not be staged on so few cores |

## My own mistakes

- The request that killed the stores came from the fix of a trifle that I had reported: such an answer stated an empty range.
- A prefetch that skipped rows of large blocks was on main for 26 minutes, and the checker missed it. The simulator's run with small thresholds found it. The checker has since dropped its files from the page cache every second, but that was not tried against the bug.
- I ran fault runs beside other clusters, and most then broke the promise of an answer within 4 s. The waits form a smooth tail above the router's 3.5 s, with no step that a timer would make. One such seed had a worst wait of 5.7 s, and of 3.7 s on quieter cores.
- I guessed that seed 277 came from its wrong clocks. They had nothing to do with it.
- 72 directed timings did not reproduce control's deadlock, so I had only the old seed to show it.
