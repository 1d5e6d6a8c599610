# Which of replication's packets are worth saving?

**The problem.** On separate one-core machines a packet costs 0.107 ms, and a calm store had about 1,200 a second. The census now counts those of Raft by what they are for. These are its figures for one store, in and out, with 60 routers.

| Packets a second | Entries and their acknowledgments | Confirmations of reads | Heartbeats | Share of the core |
|---|--:|--:|--:|--:|
| 30 stores, on the beat, with 500 queries a second | 226 | 75 | 0 | 3% |
| A store whose three groups are idle | 0 | 0 | 100 | 1% |
| 6 stores, whose routers each get 6 requests a second | **1,850** | 0 | 0 | **20%** |

So on the beat there is little to gain. A confirmation that waited for the next entry would save 0.8% of a core, and add up to 80 ms to each read. Slower heartbeats would delay every failover. Neither was built.

The last row is the gap. A router with few requests keeps no beat, since it has nothing to join. But a leader gets the calls of all routers, and made an entry of nearly each. Routers also leave the beat when they are in trouble.

## Joining them at the leader

With eight callers or more, a call that follows an entry within 10 ms waits for the rest of that time. Fewer routers can join their own requests, and a sender that waits for each answer is never held.

```sh
go test ./internal/sim/trial -v -run 'TestCensus$' -census.stores 6 -census.routers 60 -census.requests 6 -census.points 1000 -census.weight 6 \
  -census.packet 107us -census.stolen 0.3 -census.scenes calm,surge -census.calm 10 -census.surge 3.2 -census.length 6 -first SEED
```

| Three seeds | Stores busy, % | Raft's packets | p50, ms | p99, ms | Stored in the surge, thousands a second |
|---|--:|--:|--:|--:|--:|
| Before | 61, 62, 63 | 1,906, 2,044, 1,851 | 28, 22, 31 | 146, 112, 103 | 852, 1,055, 861 |
| **10 ms** | 48, 46, 50 | 760, 751, 746 | 31, 28, 34 | 201, 131, 110 | 1,072, 1,067, 915 |
| 20 ms, one shorter run | 45 | 378 | 46 | 189 | |

The calm p99 is worse on all three seeds, on one by more than the hold explains. I did not trace that. None of this has run on real processes.

**A wrong turn.** The first version held such calls even while three entries had no answer, and then proposed them by its timer. A full leader so made more entries than before, and stored 3 to 5% less. Those calls now wait for an answer, as they did.

## Control, after a stop of all nodes

Its leader refused requests for a confirmed view until it was assured, and each refusal had cost a round of Raft. A store whose deputy was still starting went to control itself. So did the peer that it asked next. The leader now holds those requests, a crowd of them shares its rounds, and the store asks its deputy again.

| Packets of the worst member of control | First second | Next |
|---|--:|--:|
| 240 nodes, before | 2,250 | 2,135 |
| 240 nodes, held and shared | 1,343 | 816 |
| 240 nodes, and only through deputies | 1,124 | 568 |
| 999 nodes, held and shared | 5,079 | 2,472 |
| 999 nodes, and only through deputies | 4,140 | 1,077 |
| 999 nodes, with marks through deputies too | 2,639 | 1,035 |
| 999 nodes, and stores keep to a deputy that is starting | **1,353** | 792 |

An earlier commit had 4,628 in the first second at 999 nodes, and the goal is 2,500. Of the 4,140, each store's question for its mark made 1,915.
Spreading those over two seconds would let an old disk run before control had been asked, or else delay every start. So a deputy now asks for its whole section, 50 ms after the first question. That leaves about 360.
A deputy that is paused delays control's answer past the store's start, as a slow control does, and the disk is then exposed a second later.

Views then made 1,580. A store turned to control for them as soon as its deputy failed it once, and a deputy that is starting has no leader to pass reports to. A store now keeps to its deputy for its first 0.5 s, which leaves 297.
These are single runs of `-census.stores 936 -census.routers 60 -census.requests 3 -census.points 100 -census.scenes restart`. In a zone's cut with 900 stores, one router of that zone had 2,943, nearly all for its relays. That is not fixed.
