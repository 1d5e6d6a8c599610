# Live writes first, and fewer messages

With [the beat](beat.md) and [the scheduler](scheduler.md) in place, live writes still missed the gate under faults and resends, one point a request was slower than in the first release, and
one-core machines spent more on packets than on points. This entry says what stalled, what each change gained, and why each mechanism of the write path is still there.

The runs had 8 CPUs of a machine that other work kept loaded, so the rows of `tools/traffic.sh` are scaled down. The host took up to 45% of those CPUs' time, and others shared the disk. Each figure is one
run unless several are given, and every sampled audit that finished was clean.

## What stalled

A throwaway build logged each slow sync, apply, entry, call and request, and saved Go's execution trace when an entry took over 170 ms.

| Seen | Cause | Change |
|---|---|---|
| Every store's syncs took 110 to 470 ms for the 2 s in which another restarted | It read its log 64 MiB at a time, and they queued behind each read on the shared disk | It reads 1 MiB at a time (`b2bb6cd`). The slowest sync of a whole run was then 59 to 118 ms in four runs, and 264 beside other disk work |
| During a resend, live batches waited for up to 16 s | They were the 0.5% that are sent twice. After 10 s they counted as backfill, and stood behind the whole resend | A connection earns one old point for four live ones (`b2bb6cd`) |
| A resend was parsed again and again | Backfill was refused after 0.9 s, like live points | It waits for 2.6 s. With the change above, retries fell from 12% of the points to 3% |
| On separate machines, leaders went to 100% when a follower returned | They sent its log and files as fast as it took them, and the scheduler saw none of that | Those bytes are charged to the sender's room (`cef6973`, `bff86de`, `95743aa`) |
| A flood of small reads: median write 140 ms, worst window 372 | A page's messages cost more than its slices, and were free | Each page is charged 0.3 ms (`cef6973`): 63 and 269 ms |
| The same, while the stores flushed | Three stores on the same cores each took 30% of them as least shares | Those grow with the root of the cores (`5fe6747`) |
| An overdue job took half of a full core at once | | Its share rises over 20 s (`abb6c31`) |
| With TLS, the first 10 s had waits of 13 s | The generator's core was full of its own handshakes. The routers were half idle | The bench opens its connections first (`3dc1c77`). No server got faster by that |

**Wrong guesses.** I expected `backlog` to need a change. On CPUs that the host left alone its worst window was 70 ms before any, so its late runs were probably the host's. I also blamed the stores for late windows in `collapse`
that were my scaled-down router's or generator's: in one run with a window of 1,306 ms, the router held just one request for over 200 ms. And the traces show the network's readers waiting 20 to 40 ms behind followers that apply. I left that, since it never came near the gate by itself.

## The rows after these changes

| Row, as scaled | Worst p99 of 10 s, ms: before | After (`317e873` to `a3b9736`) |
|---|--:|--:|
| `collapse`: 6 stores, 1 router, 2.25 M points/s, 2 minutes | 1,813, of the router's making | 186. Earlier, 1,306 of the generator's making, and 371 beside other work on its CPUs and disk |
| `collapse-moving`, the same | | 189; and 14,188 while the host took 40%, and the router's and generator's CPUs were full |
| `resend`: 60 s again within 8 s | 269, and a longest wait of 16,479 | 183 and 225; longest 206 and 281 |
| `reads`: 6,000 queries a second offered to 2 CPUs | 372 | 269; 272, with the host taking a fifth. **Still over the gate** |
| `collectors-secure`: 3 stores, 2 routers, from the first second | 12,641, with 6 stores and half the generator | 126, at 397,000 points a CPU-second against 431,000 without TLS |

`twice` triples the fleet for a minute. Here all four processes had one core, which stores about 770,000 points a second with its flushes and followers.

| Offered, thousands a second | Stored in each 10 s until the backlog had gone | Points a CPU-second | Then |
|---|---|--:|---|
| 400, then 1,200 | 690 to 1,078 | 786,000 | The backlog had gone 40 s after the surge, and the next window's p99 was 118 ms |
| 500, then 1,500 | 880 to 1,258 for 90 s, and then 397 to 663 | 755,000 | The run ended as the backlog did, so it shows no return to the gate. In a second such run the audit gave up on a replica that was still catching up |

So a point costs the same under overload, but the rate is uneven. Live writes first take the time of followers and flushes, and the overdue work then takes it back.

Against `ace122f`, alternating, on four CPUs and for 30 s, in thousands of points a CPU-second. The gain includes that of the parser and the window.

| Row, as scaled | `ace122f` | `95743aa` |
|---|--:|--:|
| `collectors`: 3 M meters, 3 stores and a router | 118, 138, 108 | 358, 286, 340 |
| `peak`: 10 M meters | 240, 201, 241 | 471, 586, 729 |

## The bound on arrears

A class whose job is overdue gets a share that rises evenly to half of the cores at 20 s. So **no job is more than 20 s overdue while its class needs under half of the cores**, whatever the writes take. A simulated full core shows that for
needs of 20% and 45%, and that the class then takes at most a fifth more than it needs. The bench allows 30 s, at every sample. The bound does not hold where several stores share a full core, since they cannot each have half of it: the second run above reached 72 s.

## Messages

Fifteen stores and nine routers, scattered ids, 800 requests and 500 queries a second, over loopback. The requests are as many as at the fleet's peak, but small. Figures are a second, for the whole cluster.

| | `3fa911c` | `317e873`, with the stores crowded |
|---|--:|--:|
| Calls, and as many answers | 2,730 | 1,630 |
| Pages, and as many answers | 1,280 | 1,280 |
| Appends, and as many acknowledgments | 1,150 | 410 |
| Heartbeats that confirm reads, and as many answers | 2,590 | 790 |
| **Write calls between nodes**; for each store | **15,800**; 780 | **8,400**; 364 |
| **TCP segments**, the collectors' included | **26,200** | **17,900** |
| Median wait, ms | 38 | 69 |

- Reads made over half of a store's messages. Asking one follower (`6743c45`) halves their heartbeats. Each answer to a heartbeat that met an entry on its way also drew an empty append, which I had taken for a second entry in the beat.
- The rest is the **crowded** store, which trades 30 ms of the gate for messages only when live work takes 45% of its core. A fixed count of calls could not tell a machine whose packets are dear from one whose packets are cheap.
- Go's client wrote a collector's request in two segments, and now does so in one.
- One sync's acknowledgments, and one phase's entries, share a frame for each peer. That changes nothing above, where each store leads one group. It is for a store that leads two, and for clusters of under six stores. I did not measure it by itself.

Not built:

- **One call for all the groups that a router and a store share.** There is one group for each store, so the count above is already under one call for each pair and beat.
- **One message for each three stores.** At 150 groups that is 50 calls a beat, where [a team of relays](fan-out.md) makes 35 messages. At 750 it is 250 against 77. Relays now start only for a lasting crowd that they would make smaller (`5c28619`).
- **Small pages on the writes' connection.** Their TCP acknowledgments would ride along, which is 5% of the segments. But writes would then queue behind reads.

## Senders with too few connections

256 connections carry 6,400 requests a second on the beat. Offered 6,700, they passed the trial, which looks for a slowdown of an eighth, and fell further behind for as long as its verdict stood. Offered more, they failed it and were served one by one.

The router now measures how long a sender **rests** between an answer and its next request. No rest ends the beat at once. Off the beat, it sends in steps of 5, 10 or 20 ms, as the rest allows. I meant that to replace the trials. But a
proxy's pool rests for half of whatever step it is given, just as a sender that takes a moment to make its next request does, and only a trial tells them apart.

With 10 queries a second, side by side on three CPUs each, `batch-1` went from 5,000 points a CPU-second and a worst window of 125 ms to 9,000 and 40 ms. **The goal of 30,000 is missed.** Six groups at 100 steps a second are 600 calls,
and each costs as much as dozens of requests. With 500 queries a second, those take half of the time, and every build gives 3,000 to 4,000. A lone writer's median was 2.7, 6.6 and 11.8 ms as the machine's load rose, against the first release's 3.4, 10 and 13.

## Full calls

Large requests at 2.7 M points/s on 5 CPUs. Alike runs differ by a sixth in processor time, which hides what this costs; I estimate 2%.

| Option | Median wait, ms | Thousands of points a CPU-second |
|---|--:|--:|
| Calls of under 32,768 points wait for the beat | 56, 55, 52 | 880, 867, 1,020 |
| A leader does not hold a call of 8,192 | 54, 66 | 865, 939 |
| Nor does the log hold 256 KiB | 51, 44 | 880, 959 |
| Nor does the router hold 8,192 | 26 | 938 |
| **All three, at 12,288**, which makes two calls a beat at the fleet's peak and not three | Not measured at this rate | |

## What is left of the write path, and why

**It is not smaller than the first release's.** The router has about 2,370 lines against 1,760, the port and its queue 2,680 against 490, and `seam/rpc` 1,580 against 1,080. I found no mechanism that I could take out without losing one of the results below.

| Mechanism | Defence |
|---|---|
| The loop, with its lending to `net/http` | [60 µs a request against 130](socket-loop.md#figures) |
| Places, and memory for uploads and long heads | Limits. Without them [idle connections or stalled uploads](socket-loop.md#one-queue) shut good senders out |
| The queue's order by use, and its line for large bodies | No good sender is refused beside junk or a flood |
| Delayed refusals, and `/v1/admit` | [A full router stored nothing](saturated-router.md) without them |
| Ending connections when a router has come | Behind a balancer, a restarted router would get no load |
| The beat, and the leader's gathering | [130 to 235 thousand points a CPU-second](beat.md#what-each-change-gained) |
| Trials, and steps | Senders that wait for each answer would lose nine tenths of their rate; see above |
| Credit | [A window that shrinks with delay](beat.md) turned 100 ms into seconds |
| A lane's order by sender | A flood of one group would cost its other senders their writes |
| Backfill's allowance, and spare points | [7 s against 0.3](beat.md#backfill-by-its-cost) during a resend; see above |
| Taking a group for dead, and probing it | Every request would wait 3.5 s for that group |
| Relays, and turns among many lanes | [Routers 53% busy against 72%](fan-out.md#teams-of-relays) at 200 machines |
| Crowded stores | Half the messages |
| Direct writes on a quiet link | Saves waking a thread for each message. It has no measurement of its own |
