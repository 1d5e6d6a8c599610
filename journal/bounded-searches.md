# How does a node find leaders, pledges and control without flooding anyone?

**Problem.** The search for a leader was bounded for each store, but not for each router, and it grew with lateness. A call that had waited 0.25 s asked three members every 50 ms, and sent scouts. A cut zone made each router a peer of every store, and a store that was full for a moment spent 40% of its core on being asked. After a stop of all nodes, each asked control 20 times a second.

| Option | Outcome |
|---|---|
| A budget of questions for each node, alone | Not built. A router with many silent groups would learn of their new leaders late |
| A new leader tells those who asked it | Tried in a prototype. It needs a connection from the store to each router, just when the store is busiest |
| A new leader tells all routers | Not built, for the same reason |
| **A member holds the question until it has news** | Chosen. It is the same kind of message, so a program of format 4 simply answers at once |

Polls remain for one purpose: a leader that gets no call while its followers are polled gives way. They and the scouts now have a budget for each node.

**Count, do not guess.** The endpoint notes each peer's last answer, even one whose call has timed out. A store that answers anything is slow and not cut off, so it gets no poll and no scout. A router that hears most members of some group does not call itself cut off, and while trouble lasts it checks one group in place of eight.

A router asks for pledges only in the groups whose partitions reach past the horizon, and retries 32 silent stores in a round.

## Numbers

These are single runs of `TestCensus`, with one seed. The first table has the packets of the worst node in its worst second, with 72 stores and 18 routers.

| | Before | After |
|---|--:|--:|
| Cut zone: a router, in all | 3,075 | 2,074 |
| Of which questions | 1,927 | Under 90 |
| Restart of all: control | 3,681 | 1,386 |

The second has 6 one-core stores at 1.25 M points/s from 75 routers, through a cut zone.

| p99 of the wait | Before | After |
|---|--:|--:|
| First 4 s of the cut | 1.70 s | 0.65 s |
| The rest of it | 2.11 s | 0.12 s |
| First 4 s of the return | 2.38 s | 0.42 s |
| The next 10 s | 3.07 s | 0.83 s |

At a restart of all, control's worst second still grew with the nodes, since each store asked for a confirmed view until the new leader could give one. Stores now ask through their deputies, and leave the search for the leader to them three times in four.

| Packets in control's worst second | 240 nodes | 600 | 999 |
|---|--:|--:|--:|
| Held questions | 2,367 | | |
| Through deputies too | 1,362 | 2,546 | 4,628 |

Those runs had next to no load, and started all nodes in one instant. What is left is each node's first contact: its mark, which guards against an old disk, its first question and its first view. At 999 nodes control's busiest member used 33% of its core over the ten seconds of the restart, and 26% at a zone's return. No node had over 2,000 packets in a second of the cut or the return.

That run also showed a store with 887 peers. Each store that had no working replica checked its links by calling the same first store. Each now begins at a random one.

A read that waits now only has its own two connections pinged, and asks no other router unless a ping fails. Questions are held for 4 s, where it was 1 s at first. By count that saves a full store with 60 routers 270 packets a second. In a surge past capacity on 15 stores, three seeds showed no gain in goodput from those two: 216, 187 and 226 thousand points a second, for 219, 184 and 223.

## A wrong guess

Held questions and the budgets alone mended the large cluster, and did nothing for a full store: its polls stayed at 400 packets a second, since every late answer looked like silence. Noting late answers mended that.
Six stores at half their capacity with 6 routers still collapsed at a zone's return in that run, both before and after. Searches were no longer the larger part of their packets.
