# Why an overload lasted, and what ends it

## The problem

On 100 one-core machines with collectors' traffic, the cluster held 4 million points a second until one router was paused. It then fell to about half, and stayed there after the router had returned.
The stores were still 16% idle. Four of the nine generators stayed up to date, and the other five got a third of their rate until they gave up.

**I had the wrong suspects.** Checks of `/ready`, new connections and refusals were all there, but they were effects. A collector has one request open at most, so its refusals can never come faster than its writes did.

## How it was reproduced

The census got senders with one request open, which repeat it whole, and hosts that lose their cores in longer bursts. The least credit is a number of points, so for these runs I divided it by 21 in the source, to suit the weight.

```sh
go test ./internal/sim/trial -run 'TestCensus$' -census.stores 15 -census.routers 30 -census.requests 100 -census.points 15 -census.weight 90 \
  -census.packet 107us -census.lump 1048576 -census.senders 3000 -census.stock -census.patient -census.burst 25ms -census.scenes surge -census.surge 3
```

Each loop below also has a short test in `internal/role/router/collapse_test.go`, which fails without its fix.

## The loops

| Loop | Evidence, before and after | The fix |
|---|---|---|
| Senders over 5 s behind count as backfill. The ramp took a group's slower host for a queue, and held them at an eighth of its credit for good. Every request needs that group | In the test, collectors 30 s behind ended 61 s behind, and now catch up | Only four slow calls in a row shrink the ramp. After 2 s near its floor the group is timed anew |
| A request needed the credit of all groups at one moment. So any group's pause stopped them all, and their credit faded with what they stored | With pauses of up to 0.4 s, 2,159 of 3,000 batches were stored, and now all are | Each lane has a line of twice its credit |
| Beside a laggard, a request was refused after 0.2 s with most of it stored, and came again whole | Other groups stored each batch 9.7 times, and now under 1.25 | The door knows a refused part by its hash. A repeat waits whole, and ends the early refusals |
| In any overload some group is the slowest, so parts of requests went ahead to stores that had no time either | They were given 1.57 times what was acknowledged, and now under 1.05 | Leaders state their load. From 80% on, requests wait whole |
| Late answers make a pool open connections, which a router took for senders that cannot bear the long step | On the machines a router's calls rose from 410 to 576 a second | Among many routers, long waits keep the long step |
| The Go client left its router at any 503 | A router's connections rose from 860 to 3,050, and checks of `/ready` from 1.5 to 210 a second | A header says that the groups are to blame, and the client stays |

These are single runs of the census, in thousands of simulated points a second. The usual load is 45.

| Scene | Before | Lines, and no early refusals |
|---|--:|--:|
| Bursts of 60 ms, at 1.8 times the load | 40 | 68 |
| Three times the load; the 12 s after it | 49; 36 | 77; 56 |
| One store loses 75%, at a load of 58 | 18, of 53 accepted | 59 |
| Senders with no limit on connections, at 2.5 times the load | 51 | 86, and 107 with the long step |

On the 100 machines, `77591951` then ran to the end with a clean audit, through the same faults. It caught up at 5.5 to 5.9 million points a second.
It still fell to 55% for a minute, while one group had a full leader and no member with time. Collectors that wait for their answers go at the pace of the slowest group, whatever the router does.

**After a stop of all nodes** every router uses its whole first credit at once, which was seconds of a group's work. All routers together now get at most 98,000 points before they have earned more.
In two seeds of the census, the second second after the start stored 77 and 72 thousand points, against 2 and 40.

## On one machine

These are three alternating runs of `75e809d0` and of this work, without PGO.

| | Before | Now |
|---|--:|--:|
| 60 routers and 6 stores on three cores, offered 1.5 million: thousand points a second from second 10 to 60 | 150, 201, 182 | 483, 270, 329 |
| The same in the first 10 s, when every meter is new | 0, 0, 0 | 100, 0, 55 |
| One store of six with a fiftieth of a core: thousand points that were sent again | 781, 716, 720 | 25, 35, 34 |
| Runs of a flood with faults in which some write was answered after 4 s | 1 of 3 | 1 of 3 |

So the first 10 s are still lost, and **the late answers are not cured**. In one run of the flood, now, health was also wrong three times, which I did not trace.
Beside the slow store, no request for the other groups was held up in either version.

## What lost

| Design | Outcome |
|---|---|
| Lines even when all groups lack credit | Every write waits half a second longer. A fresh batch beside repeats took 1.3 s |
| A line that goes in one call when credit returns | A busy leader is swamped and idle by turns: 0.89 of capacity, against 1.00 when it is spread over three beats. Spreading the long step too cost a sixth |
| Credit for 450 ms and not 300 when a store has time | Up to a sixth more on noisy hosts, but the bursts at an overload's onset caused elections |
| Only fresh requests may be stored in part | No better, and it breaks the promise that one group holds up no other |
| Infer a general overload from refusals while most lanes are short. It is in `77591951` | It worked, but took a catching-up after a failover for one, and then held all groups for 4 s. The leaders' own load gave 109 thousand of 113 accepted, against 100 of 113 with neither |
| Time a group anew as soon as the ramp is at its floor | With a credit that was earned on cheap points, each new time was longer than the last, and live points waited 418 ms |

## The step

With the leaders' load at hand, routers that have relays call in every beat while the stores need under 55% of their time. [That design](stragglers.md) cut the median wait from 102 to 85 ms with 22 routers.

## Answers after 4 s

I timed each stage of the late answers, with seven processes on two cores and a flood. The router gave up within 0.2 s of its deadline. But a body had lain unread for up to 0.8 s before that clock began, and the answer then waited up to 0.45 s for a core.
So the clock now starts when the body may have been there, and a router whose beats are late takes three times that delay off too. That was [not enough](door.md#answers-after-4-s).

## What is left

Senders that repeat each batch by itself, 48,000 at once after an outage of 20 s, deliver a meter's points in any order. Nothing is stored twice, but those points cost so much that three stores fell from 3.3 to 1.3 million a second.
Serving the oldest first might help, but [did not](door.md#the-last-measurement).
