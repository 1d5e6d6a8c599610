# Changing cold time by rewriting it

## The problem

A utility that adopts Wattshed has years of readings, and `write` refused all that were older than the hot time. Corrections and erasure needed a way into cold segments too.
Merges, expiry, scrubs, repairs, stand-ins, backups and rollbacks all assumed that a window's rows never change, and some of them compared only counts.

## Options

Only the last was built, so the others' costs are reasoned and not measured.

| Option | Why not, or why |
|---|---|
| Send history through the log and let it go cold | Three copies and a log for 3.5 billion rows, and a handover can only add time at the cold tier's end |
| Lay a new segment over the old ones | Cheap to write. But every read, every total and every repair must then merge layers, and stored totals are wrong until a merge. A conflict needs the old rows read anyway |
| Have the command write segments into the bucket | It would need the bucket's keys and the formats, and would race with the leader's merges |
| **Stage points on the leader, and have its keeper replace one segment at a time** | Readers do not change. The keeper already does merges and expiry on one task, so nothing new runs beside them |

Staged points have no copy and no sync. A commit says how many the client staged, and a leader with another count asks for the piece again. That one rule covers a new leader, a lost file and a timeout.

## Keeping the cost with the import

A rewrite costs the segment, however little changes in it. So a year of daily files would rewrite each month 16 times over on average, and ten regions would rewrite each other 5 times over.

| Rule | What it spares |
|---|---|
| Compare first, and upload only if a row changes | A repeat uploads nothing. So resuming needs no record of progress |
| Time with no segment gets its own window | Daily files into empty time |
| New ids go beside a segment of 2¹⁸ rows or more | Regions, and the pieces of one large import |
| A window is divided when many points fill little of its time | Daily files into a month that a trial meter has already made |
| Merges wait a grace period after an import | They would undo the division between two files |
| Eight small neighbours are joined once a window has 64 segments | The catalog's size, at a logarithmic cost |

These are bytes uploaded, against one import of the same rows.

| Case | Ratio |
|---|--:|
| 64 daily files of 1,000 meters as separate commands, after a trial meter (10.6 s against 2.9 s) | 1.0 |
| Then a second region's 64 daily files | 2.0 |
| The unit test's toy sizes, in random order and with the last merge: pieces by time | 3.6 |
| The same, pieces by meter | 4.1 |

**A window of over 2²⁸ summaries is not divided**, so a large fleet should give one command many days.

## What I got wrong

- **Merges and erasure.** A merge gave its output the least erasure number of its inputs, and I purged the inputs first only after a replace of cold time. But a replace can restore an erased point while it is hot.
  The lower number hid it again, which lost an acknowledged point (simulator seed 10000000107). Every merge now filters each input by its own number, and the special case is gone.
- **Equal counts are not equal rows.** A replace keeps the count, so an old segment could stand in for a damaged one with the old values. Nothing stands in for a rewritten window now, or is merged again in its place.
- **Rollbacks.** A group that fell back to an older manifest knew which hot time it had lost, and not that an import had changed cold time. It now declares that too.
- **Expiry of nothing.** A group raised `retained_from` from its first point on. A user whose old files were refused could not lengthen the retention and try again. I found it by loading real files under their own dates.
- The model test also found purged rows counted twice, and a merge that the catalog refused because a purge had emptied a range of ids.

## A bucket that a new leader knows only in part

A bucket can go cold between two requests of a piece. The annexes lack the first request's repeats, and last for one hot retention, so only the leader's own copy had them all. A new leader refused the rest as a `conflict`, and it was never stored.

| Option | Why not, or why |
|---|---|
| Post repeats too | The feed would give them again |
| Keep a bucket hot while an edit runs | A long import would hold up going cold |
| Ask for every refused piece again | Each import with one conflict would take twice as long |
| **A leader that took over during the edit asks for the piece again, once for each bucket** | Chosen. Programs already obey that answer, and the leader then has the whole bucket |

My first version had the command resend too. That only did harm: it never splits a bucket, and a stored row that comes again in a cold bucket with other readings is called a `conflict`. So a sender can say that its buckets are whole.
That false name remains for a program's piece that is sent again after the annexes have gone. The summary cannot show whether the row was stored or refused.

**Buckets with no timestamps.** An import took any rows with the same summary for a repeat, and dropped a reading of equal value at another time. Nothing stored can tell them apart, so it now refuses, unless told `--assume-repeats`.
