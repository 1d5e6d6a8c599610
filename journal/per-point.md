# How does a point get cheap enough for four cores?

## The problem

The whole fleet's heatwave on 4 cores allows 1,000 ns a point with no core idle, and so about 800. It took 1,170 ns on a quiet machine. On the busy one that all
figures here come from, where the same work takes up to 1.6 times as long, a run at that rate collapsed. The profile was flat: some fifty loops of 2 to 12 ns.

The loops were bound by instructions, not by memory. Loading the next points' cells, states and ids ahead with `PREFETCH` took 3% off Apply, which is within the noise, and was dropped.

## The choices

| Question | Options | Chosen |
|---|---|---|
| Fewer passes, or cheaper ones? | Frames on disk in place of runs; a standby that does not apply; vectors | Vectors. Frames on disk take 8 B a point where a run takes 3.2, which breaks the limit on memory. A standby would have to replay 30 M points a group before it could lead |
| How to write vectors? | `simd/archsimd`, or assembly | Assembly, with no cgo. The package needs a switch at build time, so `go build` would not get it |
| How much logic is written twice? | | `data/vector` has 14 loops, each beside its plain form and tested against it. They replace the three packages' own loops for packing. The parser's vector path follows shapes that the plain parser has learned, and decides nothing |

A processor without AVX-512 runs the plain loops. It keeps the gains below that are not marked "vectors".

## What each change gained

Nanoseconds a point, over all replicas. Each pair is from the same minute, or is a share of one profile. Alike runs differ by a quarter.

| Change | Measured by | Before | After |
|---|---|--:|--:|
| The router places and sorts 256 points at a time, a column after another | `BenchmarkWrite` | 194 to 228 | 184 to 199 |
| Alike lines are read in about 90 instructions (vectors) | The same | 219 to 264 | 112 to 125 |
| Encoding a segment (vectors) | `BenchmarkCodec`: regional, scattered | 44, 53 | 30, 27 |
| Decoding it on two replicas (vectors) | The same | 37, 34 | 18, 12 |
| The leader's decoding and check of values (vectors) | The same | 25, 25 | 10, 6 |
| The leader holds an id against its partition by three words | Cluster profile | 28 | 9 |
| A segment's digest is taken in one piece | 2,800 B, two replicas | 5.5 | 1.4 |
| A meter that has been late records every empty slot, so its next late points need no read | `BenchmarkWindow`, two replicas | 58 | 9 |
| A page of cells is opened before its points are stored | The same | 46 | 23 |
| Packing entries (vectors) | The same | 14 | 6 |
| Flush (vectors) | The same | 82 | 57 |
| Seal (vectors) | The same | 101 | 77 to 87 |

TOTALS

## What did not work

- **A tighter loop in Go over alike lines** gained a tenth of the router's time, with the columns. Two fifths of a line go to turning 30 digits into numbers.
- **`VPGATHERQQ` and `VPSCATTERQQ`** cost about as much as the plain loops that they replaced. Eight single loads are quicker, so only a list's last few numbers use them.
- **GMAC for digests** took 657 ns a segment against 592 for two seeded hashes. Those were slow only because `maphash.Bytes` works in pieces of 128 B.

## Wrong guesses

- That late points' look-ups were the price of a small table. The table took a flaky meter's long silences for its habit, and so saw no gaps in them.
- That opening pages ahead made no difference, as [an earlier entry](frames.md#the-first-interval) says. A third of all points took the slow way, and noise had hidden it.
