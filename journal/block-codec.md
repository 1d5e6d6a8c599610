# The block codec

## The problem

Every replica encodes every point when it seals, and again at each merge. The targets are 2.0 bytes a point with exact
stamps and 2.8 with 40 ms of jitter, index and ids included, and 10 bytes a summary. A week of the fleet is 1.6 trillion
points three times over, so one bit a point is 600 GB. One nanosecond a point, in one pass on three replicas, is 1.2% of
a core at the peak of 4 M points/s.

All times below come from one core of a shared AMD EPYC. They moved by up to 2x with other work on the machine, so the
race reports its best pass. Sizes are exact.

## What is fixed before any coder

A `point.Value` is already a mantissa and a scale, so a column becomes integers without parsing a float. Steps between
them are divided by their common factor, which takes care of loads in 2 W and of stamps in whole milliseconds. The
first version (580aad7) wrote varints of those bits, only so that the hot tier had an API to build on.

## The race

Commit 3709a47 has six coders in `internal/column/rivals_test.go`. All get the same steps of three fields. The byte
coders (klauspost/compress) get varints, pooled by field over a page of 4,800 points, which is their best case. "Fleet"
is the benchmark's generator. "Recorded" is the UCI household's voltage (0.1 V) and load (2 W) with the occupancy data
set's temperature (0.1 °C). The figures are for chunks of 240, without stamps, first values or ids.

| Coder | Fleet, bits a point | Recorded | Encode, ns | Decode, ns |
|---|---|---|---|---|
| Bit-packing, runs of 32 | 18.8 | 16.8 | 5.1 | 4.6 |
| Bit-packing, runs of 8 | 16.2 | 15.2 | 7.4 | 6.1 |
| **Rice with escapes** | 13.1 | 13.8 | 13.6 | 8.4 |
| zstd, fastest | 12.5 | 14.0 | 20.2 | 13.7 |
| Huffman | 12.3 | 13.7 | 17.5 | 17.2 |
| ANS (FSE) | 12.2 | 13.5 | 28.0 | 24.7 |

Bit-packing misses 16 bits before any header: one appliance switching on widens its whole run. The entropy coders save
0.9 bits on generated data and only 0.3 on recorded data, for two to three times the decoding. They also tie a chunk to
its page's table, so a read of one meter decodes its neighbours, and a merge cannot copy. Rice won.

zstd first measured 18.2 bits. At its fastest level it skips entropy coding when it finds few matches, and the
table has it with `WithAllLitEntropyCompression`.

Three things make this Rice coder cheaper than the textbook's:

- Quotients, escapes and low bits are three runs. Decoding the quotients is then a walk over set bits, and the low bits
  lie at known places.
- A quotient of 4 or more escapes to a fixed width, so a jump of 2 kW among steps of 3 W costs about 17 bits. A cap of 8
  gave 13.03 bits against 13.08 on chunks of 240, and 13.76 against 13.65 on chunks of 20, so 4 stayed.
- A list that is three quarters zeros is written as runs. Rice cannot go below one bit, and temperature, gaps in the
  stamps and missing fields all need to.

## Whole files

`go test ./internal/storage/block -run '^$' -bench .`, with ids of 19 bytes, the index and checksums:

| Points a meter in the file | Exact stamps, B | 40 ms jitter | Scattered ids | Long floats | Write, ns (exact) | Scan, ns |
|---|---|---|---|---|---|---|
| 4 | 5.41 | 7.03 | 9.24 | 24.99 | 126 | 64 |
| 20 (5 minutes) | 2.35 | 3.45 | 3.20 | 19.31 | 46 | 23 |
| 60 | 1.88 | 2.88 | 2.17 | 18.39 | 33 | 17 |
| 240 (an hour) | 1.70 | 2.64 | 1.78 | 18.06 | 28 | 14 |
| 5,760 (a day) | 1.70 | 2.65 | 1.70 | 18.05 | 28 | 15 |

The targets hold from the first merge on, which is 99% of a week. They do not hold for a freshly sealed five minutes, where
a chunk's 14 bytes of id, time and first values are spread over 20 points. A run shorter than an hour sees only those.

A summary takes 8.6 bytes. The maximum is kept as its distance from the minimum, and the sum as its distance from
count × the middle of the two.

## Merging without decoding

Merging twelve hours by decoding and encoding cost 41.6 ns a point. Copying chunks cost 1.1 ns.

The first copying merge (e77980b) was of no use to the hot tier. Its bytes depended on the input files, and replicas find and
mend each other's blocks by a hash of the bytes. The fix (6c2821d) was to change where the *writer* cuts: at the first
whole hour by which a chunk has 160 rows. Blocks that end on the hour then have the same chunks as their union, the
copy is byte for byte what the writer would make, and a test holds it to that. Shorter chunks cost 0.04 bytes a
point (1.657 became 1.698), and they also make a narrow read decode 240 rows instead of 1,024.

## Wrong guesses

- I expected the bit stream to dominate decoding. The top of the profile was `FromDecimal` stripping trailing zeros, with
  a mispredicted branch for one value in ten. A branchless form (a table of zeros, then exact division by an inverse) was
  still the top of the profile. Looking the whole Value up in a table of the usual mantissas took a scan from 19 ns to 13.
- Summing every value as a 128-bit integer took summarizing to 32 ns a point. Batches of short decimals now add up in
  plain integers and are folded in once: 15 ns.
- Searching for the common factor looked free, because it stops at 1. On chunks of 20 its divisions, and a branch in the choice of
  the Rice parameter, were a quarter of encoding: 27.4 ns became 21.1 once a step of ±1 skipped the search and that choice
  lost its branch.

## Not tried

Coding jittered stamps against a fitted grid should save about 0.7 bits a point, by the entropies of a uniform and a triangular
spread. Predicting voltage from load might save a little more. Both targets were met without them.
