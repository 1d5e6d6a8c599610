# How does a point get cheap enough for four cores?

## The problem

The whole fleet's heatwave on 4 cores allows 1,000 ns a point with no core idle, and so about 800. It took 1,170 ns on a quiet machine. On the busy one that the
figures below come from, where the same work takes up to 1.6 times as long, a run at that rate collapsed. The profile was flat: some fifty loops of 2 to 12 ns.

The loops are bound by instructions more than by memory. Loading the next points' cells, states and ids ahead took 3% off Apply, which is within the noise.

## The choices

| Option | Verdict |
|---|---|
| Frames on disk in place of runs | Not built. They take 8 B a point where a run takes 3.2, which breaks the limit on memory |
| A standby that does not apply | Not built. It would have to replay 30 M points a group before it could lead |
| The loops in AVX-512 assembly | Built, and removed. The system is to be in Go, with each piece of logic written once, and this wrote 15 loops twice. `3f920f6` has it; `30c25e7` takes it out |
| Less work for a point, in Go | Kept |

## What each kept change gained

Nanoseconds a point, over all replicas. Each pair is from the same minute, or is a share of one profile. Alike runs differ by a quarter.

| Change | Measured by | Before | After |
|---|---|--:|--:|
| The router reads alike lines in one loop, and places and sorts 256 points at a time | `BenchmarkWrite` | 194 to 206 | 173 to 196 |
| The leader holds an id against its partition by three words | Cluster profile | 28 | 9 |
| A segment's digest is taken in one piece | 2,800 B, two replicas | 5.5 | 1.4 |
| A meter that has been late records every empty slot, so its next late points need no read | `BenchmarkWindow`, two replicas | 58 | 9 |
| A page of cells is opened before its points are stored | The same | 46 | 23 |
| A flush loads all of a wide cell ahead | The same, long decimals | 137 | 120 |
| [Memory is touched ahead](fresh-memory.md#a-reserve) | Page faults in the first interval | 870 | 74 |

Batches, runs and packed chunks now share their loops in `data/bulk`, which gains no time.

## What the assembly gained by itself

| Stage | In Go | With assembly |
|---|--:|--:|
| The router, with one decoding | 173 to 196 | 79 to 125 |
| Encoding a segment | 44 to 59 | 27 to 30 |
| Decoding one, which is done three times | 17 to 23 | 6 to 9 |
| Apply, on one replica | 86 to 93 | 75 to 81 |
| Flush | 85 | 68 |
| Seal | 96 to 104 | 82 to 86 |

That is about 200 ns a point in all. Most of it was the parser, which read a line in about 90 instructions. Go's `simd/archsimd` could give the same once it needs no switch at build time.

## The whole cluster

```sh
wattshed bench --server-cpus 0-3 --batch 5000 --partitions 2000 --queries 500 --audit-share 0.001 \
  --meters 8000000 --interval 3s --late-window 90s --max-delay 60s --duration 90s --heat-at 50s --heat-for 40s --warmup 10s
```

This is the fleet's rate from a fifth of its meters, with sealing. One run at `0c5003d` passed at 4 M points/s on 3.1 to 3.7 cores, with a worst p99 of 134 ms and 1,005,000 points a CPU-second.
It includes early sealing and the other changes of the same day.

## What remains

- **A repeat of a flushed point still reads a page**, on both replicas. Only the leader needs the outcome, so it could drop repeats before the log.
- **A store that returns at the peak** has 26 M meters to load and their memory to fault in. With under a core idle that took 32 s, in the build with assembly.
- **Long decimals** take the Rice coder in a fresh block, and shuffled lines miss the cache four times a point.

## Wrong guesses

- That late points' look-ups were the price of a small table. The table took a flaky meter's long silences for its habit, and so saw no gaps in them.
- That opening pages ahead made no difference, as [an earlier entry](frames.md#the-first-interval) says. A third of all points took the slow way, and noise had hidden it.
- That GMAC would make a quicker digest. It took 657 ns a segment against 592 for two seeded hashes, which were slow only because `maphash.Bytes` works in pieces of 128 B.
