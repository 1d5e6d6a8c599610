# Restoring from a bucket

## The problem

With the stores' disks gone, three years of intact history in the bucket could not be read, and there was no backup.

## What the bucket keeps

| Option | Why not, or why |
|---|---|
| Each group's checkpoint | It has the open window too, but every flush would be uploaded, at several times a block's bytes for each point |
| The blocks, and the open window as one more block every 5 minutes | Each point would be coded four more times, and coding is a large part of what a point costs |
| The blocks alone | Chosen. It lost the late window and up to a span, until on-time points were sealed early. Only late points now lag that far |

Every level of merge is uploaded, so that the copies are simply the catalog's blocks. Keeping only the first level would save two thirds of the bytes, and leave a restored cluster 2,000 files a group to merge.

`wattshed bench --meters 450000 --interval 3s --batch 5000 --duration 40s --heat-for 0s --late-window 12s --max-delay 3s --hot-retention 240s --settle 6s --queries 5 --audit-share 0.01`, with the servers
on 2 CPUs of a busy machine and the bucket behind a proxy that counted, three runs each in turn:

| | With the mirror | With no cold store |
|---|---|---|
| Thousands of points a CPU-second | 156, 125, 131 | 124, 142, 124 |
| Bytes uploaded for each point | 15.4, 15.8, 15.6 | |
| Puts of blocks; of manifests; lists and reads | 100 to 110; 132 to 136; 598 to 625 | |

The noise hides the processor's cost. A quieter series before early sealing gave 167, 160 and 155 against 168, 171 and 170, so about 5% with the cold store's own process. Blocks here span 4 s and
hold one or two points of a meter, so they take several times the bytes of default ones. The requests are about 13 for each group and span, beside one for each 8 MiB.

The timeline and the settings are inside each manifest. An object of their own needed a rule for who writes it, who deletes it, and whose it is when there is a rival. Inside the manifest it has all three already, and no
manifest can be newer than its timeline.

## How a group gets its first state

The group's record names a manifest, and each founding replica makes the same first state from it before it opens. Nothing in the log knows that the group was restored.

At first a replica also downloaded all its blocks before it opened, which at full size is most of an hour. To serve sooner:

| Option | Why not, or why |
|---|---|
| A catalog whose blocks the replica lacks | Every read, merge and handover would have to know about holes |
| A second kind of block in the engine | The same, in fewer places |
| **A file system in which the blocks seem to be there** | Chosen. The engine is unchanged. A read goes to the source until its block has arrived, and a checkpoint lists only the files that are on the disk |

Blocks of open time are still downloaded first, since Apply reads them, and a backup's open window is applied first. That is what a restore now waits for. It grows with the points of the last 13 minutes for each store, and not with history.

We assumed that a replica needs its source only while it reports so. One seed in 700 had a founder that rested before its first checkpoint, lost power once the source was gone, and never opened again. A replica
that cannot read its source now takes a peer's checkpoint. One that still borrows does not rest. A later test found that one corrupt index kept a restore waiting for a day, with health `ok`. It now ends, and names the object.

`tools/restore.sh`, one run each, with the load generator and the bucket on the servers' cores:

| | 40 M meters for 75 s, on 8 cores | 600,000 meters every 3 s for 100 s, late window 20 s, on 3 busy cores |
|---|---|---|
| Points | 266 M, none of them sealed | 27 M, mostly sealed |
| Backup in the heatwave | 34.7 s | 3.6 s |
| Worst p99 wait of 10 s | 115 ms | 318 ms, a miss. That was after the backup, whose own 10 s had no wait over 116 ms |
| Second backup; size of both | 25.9 s; 3.0 GB | 3.1 s; 0.3 GB |
| `check-cold --deep` | 76 s | 30 s |
| Served after, on four stores | 36 s | 6.6 s |
| Needed no source after another | 0.1 s | 6.7 s |
| Audit of 1% | Clean | Clean |

At `ffe45d9` it ran once with 4 million meters on 3 busy CPUs, with files in memory. Of 26.6 million points, the backup in the heatwave took 43.4 s, and the worst p99 was 107 ms. The second took 13.3 s,
the check 51.9 s and the restore 23.5 s, and the audit was clean. For each point and CPU, the check and the restore took about 2.5 times as long as in the first column. Whether the machine, the smaller
fleet or the code accounts for that is not known, since the run of 40 million was not repeated.

## Backups

A backup has the layout of a cluster's own bucket, so one restore and one check serve both. It takes no lease on the source's objects: if a merge replaces one in mid-copy, the next attempt copies the
replacement and keeps the rest.

At first it deleted nothing, and grew by every level of merge. Keeping only the newest would not guard against a retention that was set too short, so earlier backups stay for a week. A leader prunes only objects
that it had listed before its snapshot. Any of those that the snapshot lacks has left the group for good, so a deposed leader cannot delete what its successor counts on.

I first told one backup from another by the time at which it began. Cluster time moves in steps and can fall, so a second backup could have been reported as whole without copying anything. Each now has a random id.
The simulator found another false claim, in one of 300 seeds: when all sealed data had expired, a restore said that it lacked nothing, though the open windows were gone.
A second seed showed that a margin of time cannot cover a group whose first points are not sealed yet, so a restore now names such groups.

A review found two ways to destroy a last copy. A backup had the cluster's own mark, so a cold URL could be pointed at it, and the sweep then removed its manifests. And a group that was made again from nothing swept the copies of
the blocks that it had lost. Backups now have a mark of their own, and a group with a gap deletes only what has expired.

## A manifest that arrived after its pruning

In a sweep of seeds, a restore declared a loss although the bucket had a sound backup. The upload of one group's manifest had timed out. The group took that for a full bucket, revoked its draft, and pruned the part's block.
Then the upload arrived after all. Drafts kept that part out of any record, but a restore also takes a backup that has all its manifests and no record, and this one was the newest.

Ignoring every manifest whose draft is gone would be simplest. But drafts also go once a backup is recorded, so a copy of the bucket that lacks its records and closings could no longer be restored.
A manifest is therefore ignored only if its draft is gone, its backup has no closing, and some object that it names is missing.

## Garbled bytes that arrived after the read-back

Seed 2000300035 of `4eed9dc39` restored a whole backup with a corrupt segment. One read of the cold store had flipped a bit, and the upload of those bytes seemed to fail. The next attempt copied the segment and read it back.
The first upload then arrived, 1.3 s after it was sent, under the same name. Reading back cannot catch that, so the bytes must be right before they are sent.

| Option | Verdict |
|---|---|
| A new name for each attempt | Later backups find a segment by its name, and would copy everything again |
| Check each page before the upload | Pages cross objects, and the index comes last |
| Read each object twice, and compare hashes | Taken. It needs no memory, and doubles what a backup reads of new segments. That cost was not timed |

Blocks come from a store's own disk, and a restore copies under a new name each time, so neither needs it.
