# What do sealing and going cold cost, in time and memory?

## The problem

[The write path's budget](write-budget.md) ended at the seal. Nobody had profiled the stages after it under load. And at 5 M meters, memory had risen from 1.9 to 2.5 GiB as data went cold, with no clear end.

## Time

We played the 30-minute run at four times the speed, with 7 M meters and 350 queries a second, and sampled 75 s of its heatwave. The machine was so busy that only the shares mean anything.

| Share | Stage |
|--:|---|
| 24% | Small queries, on the stores and the router |
| 10% | Their reads of the cold store, on both sides |
| 14% | Parsing, placing and making sheets |
| 10% | Applying |
| 9% | Frames, Raft and the leader's check |
| 5% | Sealing |
| 4% | Flushing |
| 3% | Summarizing, which was behind for lack of idle time |
| 1% | MD5 of uploads, on both sides |

The queries' ranges were not sped up, so they read more files than they would in real time. Still, the largest cost of going cold in such a run is that most queries then reach into the bucket.
With seven days hot they would not. A segment of one bucket also pays for a whole chunk for each meter, where a day's has 288 buckets.

| Change | Gain by itself |
|---|---|
| The cold store reads a short range once, and sends it in one packet. It had read each range twice, to find a bad sector before the header goes | A read of 28 KiB takes it 148, 125 and 140 µs, from 180, 155 and 175. One of 1 MiB is unchanged. The first version made that 7 to 11% dearer, since `io.Discard` reads only 8 KiB at a time |
| The scrub checks a block's copy by its hash alone. It had also read it a second time and decoded every point, though all that it can do about damage is to upload the same bytes again | 0.6 to 0.8 ns a point, from 11.6 to 12.6, and half the bytes read from the bucket. No benchmark run is long enough to reach the first scrub |
| The autopilot gives its tallies their room at once | Growing them was 9% of what control's leader allocated. Not timed |

Three more were each worth about half a percent by the profile, and were not built: using the buffers of file copies again, loading a query's Bloom filters ahead, and sealing a meter's rows without copying them first.

## Memory

We found no leak. Heap profiles of that run, and of 330 s at 1 M meters with a hot retention of 35 s, show these growing on a store.

| What | Seen, MB | Bound |
|---|--:|---|
| Buffers of reads from the cold store and of runs | 33; 60 | The queries under way. Idle ones go at the second collection |
| Objects being uploaded | 33 | 8 MiB each |
| The history of load, on control's leader | 9 | Four rings of 60 steps |
| Digests of recent requests | 4; 10 | 8 MiB for each group |
| Indexes of blocks | 2; 6 | 64 MiB, and 128 for the cold tier |

Go lets the heap grow to twice what is live. So 100 MB of buffers on each of three stores show as 0.6 GiB, which is the rise that was seen. At 1 M meters a store went from 220 MiB to 330, and was still rising slowly,
since each query read one more segment every 15 s.

A larger effect showed when the servers were short of processor time. Resting replicas woke, so each store had all the meters in its tables, and not two thirds. With 40 M meters on three overloaded cores, memory went from 9 GiB to 16
and came back only to 13. Waking helps when one machine is slow. When all stores share the same full cores, it only adds work.
