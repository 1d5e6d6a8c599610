# How few bytes can a scattered id take in the log?

## The problem

Scattered ids share no prefix, so they were two thirds of a point's bytes, on two networks and in three logs. At 4 M points/s, three stores [stalled their one disk](traffic-shapes.md#the-stall-at-the-scattered-peak). On small machines a byte
sent costs far more than on loopback.

## Options

| Option | Verdict |
|---|---|
| A meter's number in place of its id | Not built. Numbers are a replica's own and never reach the disk, so they would have to become part of the checkpoint, and the leader would code each batch again |
| Decode the ids as hexadecimal | Not built. It suits the benchmark's ids, and not upper case or digits with dashes |
| An alphabet of up to 16 bytes for each segment, and four bits a byte (`b9615b3`) | Kept |

A segment must depend only on its points, or a batch that is sent again would not be recognised by its digest. So the alphabet is searched anew each time. Ids with more than 16 different bytes, such as UUIDs with their dashes, gain nothing.

| `BenchmarkCodec`, before and after | Bytes a point | Encoding, ns | Decoding for an apply, ns |
|---|--:|--:|--:|
| 16 scattered digits | 26.1, 18.2 | 24, 32 | 10.9, 13.4 |
| Regional ids | 13.2, 10.7 | 30, 32 | 12.1, 13.3 |

Looking up each half of a byte took 17.8 ns for the first row. A table of all 256 pairs, built for each segment, brought that to 13.4.

## In a cluster

Side by side at 1.25 M points/s, twice, the builds stored 714 and 673 k points a CPU-second without packing, and 694 and 712 k with it. So the coding and the smaller copies about cancel on loopback.

One `peak` run of each wrote about 450 and 340 MB/s in the heatwave. Those are from `vmstat`, so they include the lighter work of other clusters. Both passed the gate, with worst windows of 28 and 27 ms, and three later runs with packing passed too. So the disk was quicker than on the day of the misses, and I cannot credit
the passes to this change. It leaves a quarter more room on such a disk. Its gain on separate machines is not measured.
