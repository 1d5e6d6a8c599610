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

## The sweep

A sweep listed a group's whole folder after every change, and rebuilt the list of the catalog's names for each object: 8 CPU-seconds for 87,000 objects, and 76 for a full group's 870,000, every 15 minutes.

The plan was to delete the difference between two catalogs with no listing. But the listing is what shows that the bucket still has an object's replacement. Only a newer object can be that, and names are in order of revision.
So a sweep lists from the oldest revision that may have died, and all its rules stay as they were. In the test with two years of segments that is 5 of 72 objects. The whole folder is still listed every two hours, which finds late uploads and old objects that have gone.

Judging each segment once brought a whole listing of 87,000 objects to 2.1 CPU-seconds, on a busy machine. That extrapolates to 21 s in two hours for a full group, or 0.3% of a core, and about as much again for the short listings.
The same run had a folder of 870,000 objects, but no sweep of it fell within the four minutes that were watched. A bucket that keeps versions is still listed whole by each sweep.

## The timeline in manifests

With a fifth of the partitions moved daily for three years, each manifest had 36 MB.

| Option | Outcome |
|---|---|
| One object for the cluster, named by its hash | Not built. Nobody could know when to delete it, across groups, rivals and loans, and its loss would spoil every group's manifests |
| A manifest that names an earlier, full one | Not built. A sweep would have to read manifests to know which are needed |
| **An object in the group's folder, with its writer and revision in its name** | Kept. Names alone show which manifests may use it, so it has the protection of each. It is stored twice |

In that cluster a manifest now has under 50 kB. Each new leader, fold or 256 KiB of schemes costs two puts of the whole timeline. My first version kept a leader's current timeline for ever, after its group's data had expired; the test found that.

Not done: the coarse map still never expires, a store with that timeline holds about 650 MB, and a backup's manifests carry all of it, so a restore of 15 groups took 100 s to serve.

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
