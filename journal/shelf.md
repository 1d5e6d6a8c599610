# Room for five million erased meters

**The problem.** The view had the meters of every delete until its time expired, in 2 MiB. That is 130,000 meters, or 0.3% of a fleet of 40 million, and then no more for three years.
They cannot just be dropped once a delete is done. A group that is rebuilt from an old disk takes its erasures from that record. Salvage uses it to tell an erased point from a lost one.
And a router needs it to keep a replace with no consent, or a backdated import, out of erased time. [The format](../docs/formats/edits.md#the-shelf) has the rules that came out.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Compress the ids in the view | Random serial numbers take about 4 bytes each, and UUIDs 16. Every node and manifest would have 20 to 80 MB |
| The groups' catalogs are the record, and a group that lacks a delete takes it from a manifest | No new object. But it has to infer which manifest is its own history's, and that none means it had no part. Inferences like those caused most past losses |
| Control's disks keep the lists, like folded schemes | A recovery of control loses those, which costs only a listing. Here it would bring values back |
| The entries of the record of orders, which have each delete's meters | They are in one bucket only. A backup lacks them, and so does a delete from before format 5 |
| In the file of labels | It has backups and moves already. But each version rewrites it, and it has one copy, so a bucket that goes back would stop groups |
| **Volumes that are named by their content, on every store and in the bucket** | The record names the volume, so a reader gets exactly the same list as before, or an error. No rule about erasure changes, and any copy will do, a drill's or a source's too |

The bucket alone would not do, since an old copy of it is an ordinary fault. A store's disk needs 4 bytes for each erased meter.

**When.** Waiting for `done` would allow 130,000 meters in each purge of up to 39 days, which is under four million in three years. Shelving at once would lift the bound on hot erasures, and a sum pays
[30 to 300 µs for each](edits.md#hiding). So meters leave once their time is cold. A cluster with under 512 KiB of ids shelves nothing.

**What stays.** Each delete keeps its record, so their number is still bounded. Dropping records needs another home for request ids, and for the state of a purge that a restore reopens.

## What I got wrong

I took the catalogs for the easy part: five million over a hundred groups is less than one group could have before. But a delete of all time reaches every group that has ever had the meter, and a backdated scheme deals the ids
out anew for each month. So each of the six groups of the benchmark had all five million.

| The catalog's erasures | Result |
|---|---|
| As they were: a list of structs, sorted again by each delete, and spelled as JSON | Not run at that size. It would be over 500 MB in each manifest |
| Merged and not sorted, and packed in JSON (`7ce03414`) | Stopped at 2.9 million meters. A store had 4.3 GB live, in several versions of each catalog, and control took stores for down while they copied pointers |
| **A table with no pointers, whose rows share their terms** | 1.5 GB live at five million, and no store was taken for down. Loops over dates and times see only the terms |

A restore of five million stood still for minutes. A restored group's first catalog has no format, so it spelled them as 590 MB of JSON. No small trial could show that.

A cold sum then still took 6.8 s, against 3 ms before the deletes. It looked up every erasure of its time, purged or not. It now passes over those that all its segments have taken.

## Measured

`BenchmarkAFleetIsErased`: three stores, a router, the cold store and the Go client on five cores, with 100 deletes of 50,000 random ids out of 40 million. The figures are medians of 11, in two runs. The first was before the fix of the sum, and the compression of packed erasures.

| | Before the deletes | After |
|---|--:|--:|
| Writing 10,000 live points | 26, 32 ms | 23, 36 ms |
| One meter's cold hour | 1.4, 1.7 ms | 0.9, 0.9 ms |
| The sum of 100,000 meters' cold hour | 2.7, 2.4 ms | 6,825, 12 ms |
| A cold replace of one point, which searches all volumes and waits for a manifest | 60, 63 ms | 1.7, 2.5 s |
| A group's manifest | | 32 MB in the first |
| A store's resident memory, with no limit set | 0.1 GB | Up to 5 GB |

The deletes took 174 and 188 s, and listing all their meters 11 and 9 s. Each delete makes every group put a manifest, so the bucket held 10.6 and 5.6 GB of those until the next sweep.

Another run had retentions of seconds and no backdated scheme. The view's record stayed under 1 MB, a store's volumes took 21 MB, and its process about 1 GB. All the deletes were `done` 147 s after the last had returned.
A backup of such a cluster took 14 s, and its restore 21 s. That listed all five million, and counted the right readings.

About 630 editing seeds of eight kinds ran with volumes of 24 bytes, 260 of them on the final code, and six in ten shelved a delete. Ruinous ones seldom do, since nothing goes cold during a loss, so
[directed tests](../internal/sim/trial/shelf_test.go) rebuild a group from a disk that predates the delete. Four seeds failed, none through the shelf: three on a blank that the trial took for data, and one in consensus.

## The next step

An erasure whose delete is done hides nothing, and only keeps time closed, which the shelf can do too. Dropping those from the catalogs would end the costs above. It needs a proof that no older segment, stand-in or stranded copy can come back without them.
