# Relays carry whole calls

## The problem

[On separate machines](where-the-time-goes.md), 60 routers made 1,030 calls a second to each leader, and messages took more of a store's core than points did. [The earlier relays](fan-out.md) began only at 64 groups, and a narrow front of live groups never has so many.

## Options

The simulated rows are 30 stores and 60 routers with one core each, where a packet costs 0.107 ms. Each router gets 100 scattered requests a second. They are single runs of `TestCensus`.

| Option | A store's packets a second: calm; in a cut | A router's | Stores busy | Median wait |
|---|--:|--:|--:|--:|
| Every router calls every leader | 1,715; 1,342 | 758; 796 | 34% | 115 ms |
| The earlier relays, from 12 groups on | 1,068; 950 | 885; 759 | 27% | 97 ms |
| **Relays that carry whole calls** | 647; 786 | 534; 806 | 25% | 122 ms |

The second row is a change of one constant, and has the shorter wait because it keeps a step of 40 ms. It lost for its design, and not for its figures:

- A relay took the points into its own lanes. So the sender could not see a group's credit, and could not refuse at its door.
- A relay answered when its slowest group had. So a dead group held up others for 0.8 s, and then its relays were shunned for 10 s. The messages thus rose fourfold just when a zone had failed.
- It switched off every 5 s to see whether it was still needed.

Now a relay looks into no call. The sender's lanes, credit and search for leaders are the same with and without relays, and the router lost its third kind of lane.

## How a failed way is told from a slow store

| Option | Outcome |
|---|---|
| A timeout on the call | It sends the call again to a store that is merely slow |
| Pings once a call is late, as before | Further messages when all are busy, and a router that was itself late took its relays for dead |
| **Whoever owes answers sends a frame every 80 ms** | Taken. In steady traffic the answers are those frames. A slow store gets no call twice |

A call whose way has failed counts as unanswered, so a later refusal of it is never taken for final. A relay that was paused for a second passes nothing on.

## Not built

A leader could ask for a longer step. That divides the messages by two at most, since the gate is 250 ms.
