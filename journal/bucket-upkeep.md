# A shared bucket, and upkeep that follows what changed

## Uploads against reads

On a thousand machines, uploads filled the cold store's link and 35,000 queries failed. Each client already paced its uploads by timing a small request. That works for a few clients. With hundreds, the smallest
window of each still fills the link, and a client then takes the wait for the service's own and stops yielding. Under `SlowDown` one put made 4,468 requests, since each refused body was sent in full, with its pacing requests, once a second.

`BenchmarkReadBesideUploads` has 600 clients upload objects of 2 MiB while one reads 64 KiB at a time. It ran once on each side, in a network namespace with `tc qdisc add dev lo root tbf rate 400mbit burst 256k latency 100ms` and an MTU of 9,000.

| | Reads | Mean wait | p99 | Uploads | Calls that failed |
|---|--:|--:|--:|--:|--:|
| Pacing in each client | 15 | 7.4 s | 21.7 s | 43 MB/s | 67 |
| The same, and the cold store takes 16 large uploads at a time | 598 | 37 ms | 69 ms | 44 MB/s | 0 |

| Option | Outcome |
|---|---|
| Control hands out turns to upload | Not built. It would stop the mirror while control is away, and knows nothing of backups or other users of the service |
| The cold store reads each body in turns | Not built. A body that is not being read has still filled its socket, so on a full link every connection stays active |
| A place for a fixed time | Not built. On a full link uploads outlast it, so more would be let in just when there is no room |
| **A place for the whole upload, lost if it stalls for a second** | Kept. `Expect: 100-continue` makes waiting and refusal free for the link |

Other services have no such queue, but they throttle. A client now holds back its large uploads after any refusal, a read's included, so what the service can still do goes to reads. Two minutes of throttling make at most 36 rounds of four requests, none with a body if the service refuses first.

That was not enough for the run that had failed. Its 900 groups sealed every 30 s, so by arithmetic a block's copy had about 400 kB, and only uploads from 1 MiB on needed a place.
Those from 16 KiB on now have 16 places of their own. In one pool a manifest would have competed with segments that each hold a place for seconds. With 900 clients on the same capped link, once on each side:

| Objects | A read's mean and p99 before | After | Uploads before; after |
|---|--:|--:|--:|
| 20 KiB | 441 ms, 2.5 s | 3 ms, 19 ms | 29; 17 MB/s |
| 400 KiB | 4.7 s, 16.4 s | 39 ms, 96 ms | 44; 41 MB/s |
| 2 MiB, whose path is unchanged | 39 ms, 150 ms | 58 ms, 256 ms | 45; 32 MB/s |

No call failed. The machine was overloaded during the second set, which the last row shows. No run on separate machines has repeated this.

## Is one cold store enough for a thousand machines?

`BenchmarkLifeOfABlock` has 900 clients make the 13 requests that go with a block's copy, against a real process. With copies of 400 KiB, those took it 4.1 ms of processor time on a memory disk, and 6.4 to 9.9 ms on a disk that others were using.
The plan whose queries failed makes about 60 such files a second, by count, which is under 0.6 of a core. At default settings the fleet puts 20 MB/s and reads under 60. So the process does not bind, and nor does a link of 10 Gbit/s. A link of a few hundred Mbit/s does, as in that run.

One process would bind a scan of the whole fleet's cold time, and its one disk has no redundancy. Spreading the groups' folders over several processes was not built: each would need its own mark and claim, their number could never change without a copy, and any S3 service does that already.

| Change | Gain |
|---|---|
| A sweep downloads no dead object if the service has repeated the deletion's condition | One read of each segment that is merged, and two further requests for each deletion, by count |
| SHA-256 in place of MD5, where both processors have instructions for it | With copies of 8 MiB, the cold store took 19.2 to 20.2 ms for each where it took 24.9 to 26.3. Both ends together took 5.4 to 5.9 s of user time for 9.3 to 9.5. Three runs each, in turn |

CRC-32C would be cheaper still, but the digest is what ties a body to its signature. Other services keep MD5, since none but MinIO can be tried here.

## The sweep

A sweep listed a group's whole folder after every change, and rebuilt the list of the catalog's names for each object: 8 CPU-seconds for 87,000 objects, and 76 for a full group's 870,000, every 15 minutes.

The plan was to delete the difference between two catalogs with no listing. But the listing is what shows that the bucket still has an object's replacement. Only a newer object can be that, and names are in order of revision.
So a sweep lists from the oldest revision that may have died, and all its rules stay as they were. In the test with two years of segments that is 5 of 72 objects. The whole folder is still listed every two hours, which finds late uploads and old objects that have gone.

Judging each segment once brought a whole listing of 87,000 objects to 2.1 CPU-seconds, on a busy machine. That extrapolates to 21 s in two hours for a full group, or 0.3% of a core, and about as much again for the short listings.
A later run watched a real store sweep a folder of 870,000 objects, which were empty ones added to 21 segments. That cost 19.5 CPU-seconds, or 0.27% of a core over two hours. A bucket that keeps versions is still listed whole by each sweep.

## The timeline in manifests

With a fifth of the partitions moved daily for three years, each manifest had 36 MB.

| Option | Outcome |
|---|---|
| One object for the cluster, named by its hash | Not built. Nobody could know when to delete it, across groups, rivals and loans, and its loss would spoil every group's manifests |
| A manifest that names an earlier, full one | Not built. A sweep would have to read manifests to know which are needed |
| **An object in the group's folder, with its writer and revision in its name** | Kept. Names alone show which manifests may use it, so it has the protection of each. It is stored twice |

In that cluster a manifest now has under 50 kB. Each new leader, fold or 256 KiB of schemes costs two puts of the whole timeline. My first version kept a leader's current timeline for ever, after its group's data had expired; the test found that.

A backup's manifest now leaves out only the coarse map, which is the one part that grows with age. The map changes only with a fold, so later backups share its object. A restore decodes it once, and no replica reads it, since replicas need only the hot partitions.
Before, a restore of 15 groups took 100 s to serve. That has not been timed again.

Dropping expired spans from the map was the obvious way to bound it. But a fold must give the same map on every node and knows no retention, and an import into time that a longer retention has opened would reach a group that no read asks.
So spans older than 40 months are joined into one for each group instead. That is right under any retention, and only makes a read of such time ask more groups.

## Checks, backups and restores

A deep check decoded one file at a time in one process. Against a running cluster, each group's leader now decodes its own files, and the command only asks. Without one it decodes 32 files at a time.
A restore lists long folders side by side, and a backup or a restore copies six objects of a segment at a time. 
One run, with 1.07 GB of summaries in three groups, three stores on six busy CPUs, and 20 ms for each request:

| Job | Now | Before, on another day |
|---|--:|--:|
| Deep check by the stores | 315 MB/s, with 0.14 CPU-seconds in the command | |
| Deep check in the command | 146 MB/s | 24 MB/s |
| First backup, which reads each copy back | 31 MB/s a group | 19 to 45 |

So the backup shows no gain at this size, where a segment has two objects and reading it back takes the processor. The parallel listing has not been timed.
The backup's cold store took 3.1 CPU-seconds for each gigabyte that was put, and 1.2 for each that was read.

Decoding each copy took two thirds of a backup's processor time. The original was decoded when it was made, so a copy is now only held against its pages' checksums and its count of points. With 2.2 GB in three groups,
segments of up to 340 MB, four busy CPUs for everything, and 20 ms for each request to the backup's bucket:

| | Backup | The stores' CPU-seconds | A restore's copying | The stores' CPU-seconds |
|---|--:|--:|--:|--:|
| Before, two runs | 23.5; 29.0 s | 24; 26 | 10.5; 19.6 s | 19; 25 |
| No decoding, and a block's objects put side by side | 19.8 s | 13 | 6.5 s | 9 |
| Also four files at a time, two runs | 9.8; 12.1 s | 12; 13 | 10.5 s in the second | 12 |
| The same, with 2 Gbit/s for all traffic together | 29.4 s | 17 | 28.3 s | 18 |

The second runs fell in a busier time. I had expected the first change to halve the time too, but the link was idle during each read-back and each small file. A segment's bytes cross the link three times, so the capped runs used about 85% of it.
A restored group still copies one segment at a time.
