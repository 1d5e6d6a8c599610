# A return that fills the leader's link

## The problem

On 25 one-core machines, a paused store's return cost 2.6 s, and 4.8 s in an earlier run. Its leader sent log, runs and blocks at 76 MB/s for 5 s, with 16% of its processor idle. That filled its link. All its messages were late,
so it gave way in one group and lost an election in another. Catching up was paced only by idle time. Each copy watched its own chunks, but the log did not, and might have 16 MB on its way for each group.

## Options

| Option | Outcome |
|---|---|
| A fixed rate | Not built. Links differ a hundredfold |
| Slow down once live writes have waited for 100 ms | Already so for the floor of urgent copies. It comes too late, and a node that leads nothing has no such writes |
| A limit on bytes in flight | Not built. The sender does not learn when a chunk has arrived |
| **Peers say how long each Raft message was held up, and the node keeps one rate for all bulk** | Kept |

Every frame bears its time of sending. The receiver takes off the least age that it has lately seen, and returns the rest, which costs a byte. The link counts as full only if the quickest message of a tenth of a second
was 30 ms late, so one busy or distant peer slows nothing. The rate starts at 24 MB/s, grows by 5% in each such period in which it is used up, and falls by 40% at a queue. It returns to 24 when unused, since live traffic may have grown meanwhile.
It is never under half of the live entries' rate, which the routine copies need. A follower that its group cannot do without is not limited, and each new entry still lets twice its size go.

## Results

Simulated: a leader with 5 MB/s of live entries, a follower 60 MB behind, and twelve readers of chunks, for 15 s. Without the limit, the first case lost its leader within about a second.

| Link, MB/s | Share of it used | Longest write |
|--:|--:|--:|
| 30 | 0.85 | 143 ms |
| 70 | 0.90 | 98 ms |
| 300 | 0.76 | 46 ms |

The price is the ramp: a source takes 3.4 s to reach 125 MB/s. That is nothing for a full group, and most of the time for a small one.

On the 25 machines, the return then cost 137 ms with regional ids, 709 with scattered ones and 197 with collectors. That is one run each, and other changes came in between.

## The receiver's own link

A refill over 100 Mbit/s delayed writes by 276 ms, where `d5497f8` took 99. We had blamed the first three chunks. But the waits went on for the whole copy: each source rested, yet their chunks followed one another, and a write crosses the link six times.
With all of a cluster's traffic behind one queue, for 15 s of a refill:

| Build | The four longest writes, ms | MB copied |
|---|---|--:|
| `d5497f8` | 72, 73, 73, 81 | 109 |
| Before | 231, 244, 316, 328 | 88 |
| One source at a time | 242, 297, 309, 398 | 80 |
| And a gap after each chunk | 161 to 312, in two runs | 97, 105 |
| The same over both files that are under way | 69, 71, 71, 228; 69, 69, 69, 156; 69, 70, 71, 279 | 92 to 100 |
| The gap only after whole chunks | 200 to 414, in two runs | 76, 90 |
| **A gap as long as each answer took** | 74, 88, 170, 176; 150, 172, 185, 241 | 106, 99 |

The best row was landed, and had a bug that seed 10250003038 found: each small file was followed by a whole chunk's gap, so one slow chunk made a copy of 42 files take over a minute.
A few writes are still late in the first three seconds, before any source is known to be slow. Always waiting for the first answer was too costly: with a silent first source the test's copy fell from about 250 MB/s to 193.
Sources are now first asked 60 ms apart. That gives 217 to 224 MB/s there, and 352 in place of 372 with sound sources.
