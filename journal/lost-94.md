# An audit that missed 94 points

## The problem

One run of `tools/failover/run.py slow-link` on `6248f91b` ended with "lost: 94", and its logs were not kept. That build had a bug in reads, which `6d013bf3` fixed minutes later:
a scan whose prefetch met an uncached index page of a block left out all the rows under that page, with no error. We blamed it without proof.

A check then found against that. A run of 80 s with a late window of 15 minutes seemed too short to have blocks, and the bug never fired in five instrumented runs. With a short window it gave
134,004 lost and 273,220 stale points, which looked like another fault. So an acknowledged write might have been lost in a handover, and that cause might still have been there.

## What it was

**The read bug does fail that command's audit, in three runs of three on busy processors.** No point was shown to be lost. We did not get the number 94 itself, and without the logs nothing can prove that the first run had no other cause.

It takes three things.

1. **The run has blocks.** By default 1.5% of the bench's meters deliver up to 10 minutes late. Time is sealed early, from 30 s after it has passed, so a group's first flush is followed by blocks of those points.
   Every run ended with 26 to 39 block files. The tool now passes `--max-delay 30s`, as some of the check's runs did.
2. **The blocks have an index of two levels,** since the root is always in memory. With 7 M meters the largest are just big enough, at about 0.9 MB.
3. **The audit is the first to read some index pages.** While writes go on, the bug fired at most three times a run. We infer that the look-ups of late points cache the pages, since they do not prefetch. On the runs' file system in memory, a prefetch of an uncached page
   misses again and again, and caches nothing. The failing runs are those in which the bug fired after the last write. Competing programs and the slow link probably cause that by putting off builds and copies.

The third also explains a loss with nothing stale: only the queries before the final audit count points as stale.

## Runs

Each had three one-core stores, 7 or 8 M scattered meters at an interval of 3 s, batches of 5,000, 30 s of a 150 Mbit/s link within 80 s of load, and an audit of 1%. Noise is `nice -n 10 sha256sum /dev/zero` on each store's core.
Flushes and cuts go by the wall clock, so a build overlay shifted `time.Now`, and the three builds got the same three start times. The old builds logged each prefetch that stopped at an index page.

| Build | Conditions | Such prefetches, and those after the last write | Audits |
|---|---|---|---|
| `6248f91b` | No added noise | 1, 1, 2, 0; none | 4 clean |
| `6248f91b` | Noise, no fault | 3; none | Clean |
| `6248f91b` | Noise | 215, 35, 284; 214, 34, 281 | **1,952 lost and 30 stale; 6,051 lost; 2,266 lost and 13 stale** |
| `6248f91b` with only the fix | Noise | 3, 1, 8; 3, 0, 8 | 3 clean |
| `1203ba19` | Noise | Not counted | 3 clean |

The failed audits named 72 lost points as examples. The meter of each lies in a range of ids that a store had logged as skipped. With the fix the counts are lower, because the scan goes on to read the page and so caches it.
`TestAScanThatWasPrefetchedLosesNoRow` still fails if the fix is taken out. No release had the bug.

Two more runs looked for a real loss with an audit of 10%, and were clean. One had two slow links on `6248f91b`. The other had three links of 100 Mbit/s and a stolen processor on `61f592ce`, with 9 M meters.
There writes waited up to 11 s, there were 17 elections, and 6.8 M of 331 M points were sent again.

## Wrong guesses

A router's call to one group holds about 10,000 points, and 1% of that is close to 94. So we first read the old build for a lost call or entry, and found no fault in any of these:
the client's retries and the audit's ledger, the front's bodies, parcels and withdrawn calls, the leader's digests, the answers to proposals, replaced tails, copied checkpoints and borrowed runs, the translation of meters' numbers, and the paging of reads.
That was reading only, with no poisoned buffers.

We had also reasoned about which files the run must have had, where a listing would have shown them. A reproduction should keep the first command's defaults, size and noise.
