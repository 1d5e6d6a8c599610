# How soon can a cluster take points after every node is killed?

## The problem

The goal was 3 s from the start of the processes. [It took 6.2](words.md#after-a-stop-of-all-nodes).

We killed three stores and a router after 100 s of `wattshed bench --url … --meters 15000000 --batch 5000 --scattered`, in a heatwave of 1.5 M points/s, and started them a second later. Each store had 1.2 GB of log.
Then 24 clients each wrote a point until it was taken, while the generator went on. Each row is one run on a busy machine. The audits of the first and the last were clean, and the others were not looked at.

| Build | Stores serve, s | First and last point taken, s |
|---|--:|--:|
| As it was, with all four nodes on three CPUs | 2.0 | 4.3, 7.3 |
| With outlines | 0.4 | 3.1, 5.2 |
| With direct reads too, and a CPU for each node | 0.2 | 1.7, 2.9 |
| With all the changes below, in the same way | | 2.1, 3.0 |

The third row changes two things. The router's refusals and other stores' followers had taken much of the shared CPUs.

## Outlines

A start read and checked the whole log, only to learn where each entry lies. Each replica then read its own entries again.

| Option | Verdict |
|---|---|
| An index file beside each segment | More files to create, sync and remove |
| An index at a segment's end | A reused file ends in stale bytes, so its end cannot be found without reading it |
| **The next segment's first batch lists the entries** | Kept. That batch is written only after the segment is synced, and it already repeats the notes |

The price is that damage in such a segment is found when an entry is read, and not at the start. A running node already had that case, and sets the replica aside. Segments under 16 MiB are still read whole.
The simulator's small thresholds outline every segment, and 96 seeds of damaged logs, kills and power cuts passed.

## The rest

| Change | Gain |
|---|---|
| Segments of large entries are read past the page cache. Read-ahead had fetched the other groups' entries too | About 0.25 CPU-seconds in each second of the replay before; not timed apart |
| A replay reads up to 16 entries at once | Not timed. It is for disks that answer slowly |
| A loaded table's index is filled a segment at a time (`BenchmarkLoad`) | 82 ns a meter to 64 |

What binds is fresh memory. A real load took 200 to 300 ns a meter, and over a third of a store's time went into first touches, at about 1 GB/s on this virtual machine.

These stores were about a quarter busy before the kill. At half busy they would have twice the meters and twice the log, so **the goal is met only at the lighter load**. On separate one-core machines, such a kill still cost 15 s.

## Not built: live points before the replay

A point that is newer than all of the log cannot be a repeat of any, so it could be acknowledged once it is committed. But the leader would have to read the whole log to know that time, keep a second table to find repeats among
those points, and answer before applying, which nothing else does. Live traffic would then take half of the processor from the replay, and collectors send their older points first.
