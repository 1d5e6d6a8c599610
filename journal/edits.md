# Corrections and erasure

**The problem.** A wrong value could never be mended, and a customer could not be erased. Every part of recovery took a value for final: salvage would have brought erased points back and called corrected
ones lost, handovers had to conserve points, and sums trusted the totals in each file. [The format](../docs/formats/edits.md) has the rules that came out. This page has the choices.

## Open time

| Option | Verdict |
|---|---|
| A correction waits until the floor has passed it | Up to 16 minutes of 503s for the most likely correction, that of a reading which has just come |
| Versions in the open window | It would tax every live point, and touch words, runs, early blocks and layers |
| Close a rectangle of ids and time to the window, and judge its points as late ones | Taken. One comparison a sheet when there are no edits, and one place that decides precedence |

Erasures use the same closing, so a resend under one needs no code of its own.

## Hiding

Dropping rows from a scan is wrong under its hints: `Newest` may have skipped the newest visible row, and a cold scan by steps has already added hidden buckets to visible ones. Turning hints off would make
one delete slow every query. So a scan runs as before, and a meter with an erasure is read again over its visible spans. One cursor does that for both tiers.

An erasure is kept until its time expires, and not only until it is purged. That costs about 100 bytes in a catalog, and spares stand-ins, rebuilt groups and later imports any rule of their own.

Sums cannot just scan each partition that has an erased meter, since a few thousand scattered erasures touch them all. They subtract the edited meters from a block's totals, and scan only if an extreme is in doubt.
I expected that to be rare. It was not: 9% of the benchmark's loads are 0, so nearly every erased meter has the least value. Reading 64 KiB of the partition to find a tie took the sum of blocks from 57 to 4.5 ms
at 100 erasures, and from 98 to 26 ms at 1,000.

`BenchmarkReadsUnderErasures`: one group of 100,000 meters, 60 M points, one thread of a busy machine, one run each. Every erasure reaches into the open window, which is the worst case.

| Erased meters | One meter | Newest of all | Scan of all | Sum of blocks | Sum with the open window |
|---|--:|--:|--:|--:|--:|
| 0 | 75 µs | 55 ms | 1.17 s | 0.14 ms | 25 ms |
| 10 | 64 µs | 51 ms | 1.16 s | 0.7 ms | 32 ms |
| 100 | 63 µs | 53 ms | 1.11 s | 4.5 ms | 61 ms |
| 1,000 | 67 µs | 65 ms | 1.30 s | 26 ms | 242 ms |
| 5,000 | 63 µs | 74 ms | 1.06 s | 150 ms | 824 ms |

So a sum pays 30 to 50 µs an erased meter in these blocks, and 130 to 300 µs in the open window, which is summed once for each range between edited meters. A mask of meters inside the window's sum would remove most of that.
A cold sum decodes the band of 128 meters around each erased one until the purge: of 460,000 rows of 10,000 meters, 460 with no erasure, 59,000 with 10, and 325,000 with 100.

## With no edits

Processor time before and after, alternately, five runs each on a busy machine, with 20,000 meters. The ranges overlap everywhere. This was not repeated on a quiet machine, or with real processes.

| | Before: median (range) | After |
|---|--:|--:|
| Apply, ns a point | 222 (199-245) | 219 (202-230) |
| A late point, ns | 888 (689-948) | 790 (634-992) |
| One meter's half hour, µs | 60 (56-63) | 60 (52-62) |
| The same beside 16 annexes, µs | 31 (30-33) | 34 (22-48) |
| Newest, ns a meter | 553 (484-604) | 549 (481-574) |
| Sum of the open window, ns a meter | 226 (201-240) | 215 (194-223) |

A column of versions that were all 0 took a backlog in order of time from 10.3 to 10.9 bytes a point. Chunks of ordinary writes now leave those columns out. The table is from before that change.

## Salvage of corrections: five tries

A row has one version, but a replace may set only some fields.

1. Note the fields that the last replace set, and declare a clash if an earlier one differs elsewhere. The simulator soon showed losses that were none, for any point that had been corrected in two fields.
2. Also note the fields that any replace had set, and make a replace wait during a known loss only if it would keep one of those. One seed in about 800 then gave a wrong answer. A replace set one field of a point that was
   lost, salvage filled in the other from an old correction, and the newer correction that followed looked superseded.
3. Make every replace wait while salvage may still bring points of its time. Two seeds in 600 were still wrong: the replace came before anyone knew of the loss. No wait can stand in for knowing the order.
4. Give each field a rank. A column for each would be up to 64 more, so a version holds two ranks: that of the fields which its replace set, and the lowest of those that it kept. Where that leaves the order open, salvage declares a loss. Nothing waits.
5. Use all 92 bits of the version's two columns. I set out only to remove a false loss for a point with values of three replaces, and found a silent one. The set of corrected fields was kept modulo 8, which had been taken for
   a safe overestimate. It was read as exact, so a correction of field 0 made field 16 look corrected too, and salvage dropped that field's lost correction without declaring it. No trial edits a field beyond the eighth.
   A version now has the exact set, and the exact ranks of up to three replaces in the first 16 fields. A random test holds every range against the true rank, and failed at once on the old code.

That is exact for a cluster of three fields. In a wider one salvage can still declare a superseded correction lost: after four replaces of one point, or after two with a field beyond the 16th. A rank for each of 64 fields would take 1,600 bits,
and chunks of wide annexes cannot leave columns out, so every late write would pay for it. That was not built.

A replace that changes no value still stores a row. Otherwise a lost earlier correction could be salvaged over it.

## A conflict after an unanswered attempt

A router retries a call that got no answer, and the first attempt may have stored its points. For writes, the leader already searched its log for a rival value since the router's last acknowledgment. Two causes had been missed.

| Case | Cause | Change |
|---|---|---|
| A write is stored, a delete erases it, and the retry is a `conflict` | The search knew only values | It finds erasures too |
| An import is stored by a leader that is cut off, the retry meets a correction, and salvage later brings one field in (seed 13000080128 of `26367081`) | An import's call ignored the doubt | The whole call is `unavailable` after such an attempt |

Imports could have used the same search. But their answers carry no position in the log, so a router that only imports would always search from the start. Sending one request again costs less.
My first fix changed only the retry's refusals. Seed 10000001074 of `78edb90e` then showed a line that the first attempt stored hot, the retry staged as cold, and the commit refused.

## Abandoned imports

An import whose command was killed stayed `running` for ever. Its staged points did go after 15 minutes, so it held no purge up for longer than that.

| Option | Verdict |
|---|---|
| A limit from its beginning | It would end a long import that is going well |
| A time of the last call in the record | Each renewal would change the view, and a jump of the clocks or a long stop of control would end every import |
| Routers tell control's leader once a minute, which counts an hour of its own elapsed time | Taken. A new leader begins again, so a failure may come late but not early. A router that is cut off from a running control for an hour is the exception |

## Purging

Counting on time (the hot retention, then a grace period) proves nothing, so each store looks at its own folders and each leader lists the bucket. The proof deletes nothing, which keeps it out of
the code that can lose data. Rewriting hot blocks would have purged a week sooner, at 8.7 GB for each block.

What the simulator and the model found:

- **Going cold stopped for good.** A handover of nothing skipped over time in which a scan showed no point. A block whose points were all erased lay there, so the edit lacked an input and was void each time, with no warning.
- **Runs that stay for years.** In 8 of 217 seeds a delete never ended. In those that I looked into, all clocks had been three years ahead, and runs held those points beside erased ones. I had assumed that every run goes within a late window.
  A flush now writes such a run again without its sealed time, and all 8 pass.
- **Idle clusters took minutes**, since each step waited for a checkpoint. A proof that makes progress now asks idle replicas for one, which took one step from 53 s to 2 s.
- **The model** showed that a salvaged replace must not be stored before the group has taken earlier deletes. Once cold it has no version, and the delete would hide it.
- Four of nine planted bugs first went unnoticed. Two hid behind the wait for the bucket's sweep, which outlasts the log and set-aside copies. The tests now leave such files behind on purpose.

With real processes and a hot retention of 20 s, a delete was done about 45 s after it returned.

### What else held a purge up, or should have

- A copy that could not be set aside on a full disk left its links until the next start. They are now removed at once.
- A staging file whose removal failed was forgotten, and the delete was called done. It now holds the proof, and is removed later.
- Objects of a drill, a lost history or a former site stay. Having the sweep remove them is not safe: a drill whose original is down looks just like a cluster that has moved. The simulator's operator now removes them,
  which 13 of 122 ordinary and moving seeds needed. Those had been excused from the search of the bucket. At first the reason named one object at a time, which took 4 s each, and two seeds ran out of time after about 50.
  A real move would leave far more, so a listing now names up to 1,000.

Deletes that are done still count against the record's limit, though their meters later went to [a shelf](shelf.md). A group that is rebuilt from nothing takes its erasures from that record, and without them would let an import fill erased time again.

A group with no data deletes its last manifest. That had meant that all its points had expired, but now they may all be erased. In seed 10250200029 of `157ca64ca` only a past drill's manifests were left, and a restore declared
their points lost. Such a group now keeps its last manifest for as long as another history's is there.
