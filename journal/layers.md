# How is time sealed while it is still open?

## The problem

A span was sealed only after the late window. So the open window held 20 minutes of runs, a query read a page of each of about 27, and a restore from the bucket lost 15 to 25 minutes. Yet 98.5% of a span's points
have come within seconds of its end.

## The choices

| Question | Options | Chosen |
|---|---|---|
| Where do late points go? | A second window with its own table, or the same memtable and runs | The same. A second table would hold most meters within a late window, and each late point would be looked up in a block |
| Which points does the early block have? | Whatever the leader had flushed, or those before an entry of the log | Those before the entry, a **cut**. Replicas flush at different places, so only the log can tell a follower which of its points the block has |
| A replica cannot flush at the cut | Apply waits, or the replica counts those points as late | It counts them as late. They are then in two places, like a point that gains a field after the cut, and one slow path serves both |
| At the floor | Seal the span again whole, or add a layer | A layer. Sealing again costs a second seal, about 80 ns a point, and a second upload. It stays as that slow path |
| When does time close? | At the cut, or at the floor as before | At the floor. Salvage, declared losses, splits, moves and going cold rest on the floor, and none of them changed |

Only the chosen options were built. The comparison below is with the same code that never cuts.

## Measured

```
go test ./internal/storage/hot -run xx -bench 'Sealing/^(regional|scattered-resent)$' -benchtime 1x
```

One engine with 100,000 meters and default settings, for an hour that has twelve seals and a merge. Thread time, in three rounds of four runs side by side, on a machine with a load of 50 for its 32 cores. Each cell has the
three rounds. The last two are at `ca60875`, and the first is a few minutes older. Reads are of the last 30 minutes.

| Regional ids | At the floor | Early |
|---|--:|--:|
| Apply, ns a point | 58, 54, 56 | 61, 48, 54 |
| Flush | 75, 72, 77 | 72, 65, 75 |
| Seal | 92, 76, 82 | 87, 73, 86 |
| Merge | 60, 74, 81 | 79, 61, 77 |
| Written, B a point | 8.36 | 8.35 |
| Runs, B a meter | 253 | 62 |
| Runs and early blocks, B a meter | 253 | 239 |
| The same with scattered ids | 288 | **316** |
| One meter, µs | 139, 132, 150 | 91, 80, 94 |
| The part of a fleet's sum that no totals cover, ns a meter | 1,496, 660, 715 | 303, 122, 147 |
| The newest row of every meter, ns a meter | 642, 608, 676 | **1,162, 999, 1,218** |
| Apply while a tenth of the fleet sends 10 held-back minutes within one, ns a point | 115, 118, 63 | 104, 83, 90 |
| The same if they had been delivered before, with scattered ids | 2,115, 2,208, 2,117 | 1,349, 1,544, 1,644 |

On real processes, both builds ran at once, each on two CPUs with its generator, at ten times the speed. The first two runs are at `7131d36` against its parent, with 700,000 meters, and the others at `aa4b6ed` with 500,000.
All audits were clean.

```
wattshed bench --batch 5000 --meters 500000 --interval 1500ms --late-window 90s --max-delay 60s --duration 170s --heat-for 0s --scattered --partitions 100 --queries 200 --audit-share 0.01
```

| | At the floor | Early |
|---|--:|--:|
| k points a CPU-second. The early build seals over twice as much before a run ends | 406, 440, 318, 391 | 401, 449, 314, 397 |
| Cores in the last 40 s, when both seal. The second run shared its CPUs with a compiler, and is left out | 1.31, 1.23, 0.89 | 1.26, 1.16, 0.81 |
| Peak memory, B a meter | 1,485, 1,505, 2,202, 1,618 | 1,417, 1,399, 2,139, 1,556 |
| Worst p99 of a window, ms | 277, 460, 672, 220 | **1,037, 769, 1,065**, 232 |
| The same with a backlog of a tenth of the fleet, one run | 1,086 | 384 |
| With that backlog resent over 20 s, and 300,000 meters | 223 | 207 |
| Resent within 6 s, with 700,000 meters | 9,034 | 8,165 |

The worst window was worse in all four runs, and no cause was found. The machine was crowded, and only the fourth run was calm for both. A resend that overloads the cores does so either way.

## What it gains, and what it does not

- **The bucket has on-time points after 1 to 10 minutes.** That is a span, 30 s of grace, up to 75 s until the floor's next step and the next flush, and up to 200 s over which the groups spread their seals. The build and upload come on top.
- **One meter's read and the fleet's sum get cheaper, and writing costs the same.**
- **It saves no disk or page cache.** That was the wrong guess. A block of 5 minutes spells each id, where runs share a roster, so it is as large as its runs. Only a merge makes points smaller.
- **The newest row of every meter costs nearly twice as much** over a long range. It walks three more blocks, only to find meters that have since fallen silent.
- **A repeat still costs a page**, of a block where it was of several runs. A mass resend costs Apply about 30 times its usual time.
- **One mark says below which time a point may be in two places.** So a missed cut, or one added field, has up to four spans sealed again whole if that replica leads, and its sums scan them until then.

A restore from the bucket can now give a point without a field that it gained late. The simulator found that, and its check now treats such a field like a late point.
