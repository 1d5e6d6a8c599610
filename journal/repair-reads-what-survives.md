# Repair reads what survives

**Problem.** Three known issues had one cause: repair depended on a single record that the same disaster could take, although the facts were
still there beside the data. Each had a script that showed it on real processes.

| The record | What its loss cost | Where the facts survive |
|---|---|---|
| A file's index | All 200,000 points of a block whose pages were sound | In the pages |
| Control's archive of folded schemes | A returning store's points stayed declared lost | Each point has its partition |
| The log's lineage, which was only on the disks | A read of a forgotten write said `complete` | Nowhere yet. It now goes into each manifest |

## Pages without an index

| Option | Result |
|---|---|
| Write the index twice | A new format, and no help for the week of blocks that exist. One bad stretch at the end of a file would take both |
| Try the checksum at every byte | After a damaged page the start is unknown too, so 4 KiB of damage means 4,096 starts of up to 2 MiB each. One byte in 2³² also ends a page by chance, which is twice in a block of 8.7 GB |
| Parse records, and try the checksum only between them | Chosen. A page's first record must spell out its id, which rules out all but one start in 8,192. A chance match is left at one record in 2³², so an end that another page follows is preferred |

The danger is an index page. It is made of records too, has a sound checksum, and a pointer can decode as a chunk: with no check for that, a file of 245,384 rows
gave 1,633 invented ones. An index page has no partition and only pointers to earlier pages, and every stored point has a partition. The walk by the index is gone, so the one
way that is left is used by every salvage and not only by the rarest. A block that gives as many points as the catalog counts now leaves no loss at all.

We had guessed that runs would need no new format either. They did: a page of a run gives ranks as steps from its first, and that first was only in the index.
Guessing it would give points to the wrong meters. Version 2 puts the size and the first rank in front of each page, for 8 bytes in up to 512 rows or 128 ids. A run has no count to prove it whole,
so its time is still declared, though every point is served.

## Folded time

Keeping the copy's own partition for every such point closed the script, but it would have been a step back. A copy that was given up, and went on taking writes, may hold
points beyond the end of their partition, and control's archive had placed those rightly. Stored under the old partition they could be missing from a read with no word. So a point keeps its
partition only if the coarse map sends reads to its group, and it is not from after a rebuilding that the copy missed. Any other stays declared. The record has only the
last rebuilding, so after two of them a stray from between could still be stored in the old group. Reads find it there.

## A late acknowledgment

A group that loses every disk has its whole past declared lost, and that shrinks when the cold history comes back. The losses that routers had shown meanwhile shrank with it,
on the guess that they were of the same disaster. One could be of a rollback that the returned history had itself suffered.

Never shrinking them would be safe, but every router shows one after every such disaster, so years would stay declared. The first seam alone would do that too, for any cluster
that has had a power cut. A manifest now has the last 64 leaderships, and the end of cold time at each. An entry that this history held, or that came after its last manifest, is covered by it.
One that it had replaced is dated by the leadership that replaced it. An entry of a leadership that began after the last manifest cannot be told from a forgotten one, and is dated by the first seam: too wide, never too narrow.

## Where a loss begins

Losses began at the floor, on the assumption that nothing is stored below it. Salvage already broke that, and `Group.Mended` patched it: a leader told control before it added
to closed time. `recover --dry-run` did not know the patch, and promised that earlier points were "all there". Late writes break the assumption all day.

| Option | Cost |
|---|---|
| Tell control of late writes too | They stop when control does. With any trickle of old points the bound is a week back anyway |
| Note the first late write in the log | That entry can be lost with the rest |
| Begin where cold time ended | Chosen. It needs no message, and deletes `Mended`, its notices and their wait |

The price is that a loss now covers the whole hot retention, and all time in a cluster with no cold store, until salvage narrows it to what a copy could not give back.
Nothing goes cold while it stands. Only disasters declare one. Salvage still starts its scan at the floor, or where the catalog says that points were added, since reading a week would take days.

## Handovers under short-lived leaders

With 1.5 s for each request to the cold store and a new leader every 14 s, nothing went cold in 150 s. The plan was to log each uploaded object, so that a new leader could go on with the same segment. I did not build that:

- By the code, a new leader spent six of its nine requests before its first object. A fresh process also paces an upload with five pings before 8 MiB are through, so there would have been no object to log.
- The segment's name would have to outlast its writer. A drill on copied disks would then put other bytes under it, unless all the hashes were logged first, in a second pass over the data.
- Reading back would have to resume as well.

A committed piece is already progress that lasts. What failed was the choice of its size. A new leader was to take half of the intent that it found, but any earlier edit of its sealer or mirror ends that intent.
The catalog now keeps the last attempt, and the next leader takes a quarter. The smallest handover takes six requests, where it took a few dozen: the first look serves for the first manifest, a file of one object is read back at once,
and reading back comes after the second look for the mark, which makes a third check needless. Without either the logged attempt or the reused look, 50 leaders of six requests each handed over nothing.

In one run of the script on real processes, the oldest points were cold after 74 s and 4 restarts. It looks only at those. Such leaders move little each, so a busy group would still fall behind.

## Pruning from the bucket alone

Pruning went by two sets in one leader's memory: what its backup had seen, and what the manifests that it deleted had named. A restart lost them, and the parts of failed backups were in neither.
A pass now deletes whatever no kept manifest, loan or the group's current catalog names. The difficulty is another backup, under another leader, that counts on the same objects.

| Fence | Result |
|---|---|
| An intent in the group's log | Guards the copying, but not the wait between a part and its record. A confirming round over all groups would start again with each change of leader |
| One conditional write of the verdict, whole or abandoned | The simplest, but pruning would need room in a bucket that is full |
| Delete the manifest, look for the record, and put it back | A pruner that dies in between leaves a recorded backup with no manifest |
| Let a later part stand in for a dropped one | Safe, but the newest failed part must stay, so a bucket with room for three backups can still jam |
| A draft for each part, and a closing for each backup | Chosen. The pruner deletes the draft and then looks for the closing. The recorder puts the closing and then looks for the drafts |

It costs one empty object, two reads and one edit for each group, and one empty object for each backup. A test pauses either side at each of its calls while the other runs. It fails if the second look for the drafts, or the look for the closing, is taken out.

## Salvage and late points

Salvage had its own ways into closed time: an `add` edit for a new point, and a rebuilt block for a new field. Neither saw a posting in flight. With late writes on, a fault run
doubled a point that was salvaged from a tail and sent again at the same moment. Our first test, which sent it again well before, passed on the faulty code. One that races the two doubles 14 of 40.
Salvage now goes through the leader's one queue of late points, and those two ways are deleted. The price is that a group which is salvaged whole keeps its past in annexes, which stay for a hot retention after they are posted.

A copy's log also has postings that were void. A sender may since have been told that such a value conflicts, so an exact replay judges each as Apply did. An inexact one offers them all, and a clash is then declared.

After that change two planted bugs survived 1,000 seeds each. We guessed that salvage had become too forgiving for the checks. In fact the trials of a fork no longer forked: under the in-sync rule one old disk only makes its group
wait, and seven seeds that we replayed salvaged no copy at all. They now put two disks back. A trial that passes may be doing nothing, and only a planted bug said so.
