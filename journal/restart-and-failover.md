# What a restart or a death costs the writers

Three faults were known from runs on separate machines and at the peak: a rolling restart refused points, new leaders sat idle for a second, and an
overloaded router starved some batches. All figures below are from real processes on **one** 32-core machine that other work shared, with the data in memory.
"Before" is `ab5e4a6`. The tables in the manual have the runs: [restarts](first-release/scale.md#rolling-restart),
[failover](first-release/traffic.md#failover) and [overload](first-release/traffic.md#overload).

## Restarting the routers

The run on separate machines resent 2.0 M points, which is 400 batches. If no collector ever returns to a router, 252 collectors fail over
84 + 126 + 189 = 399 times. One machine showed the same 2.0 M, with over 80% of the load on the last router and none on the one just restarted.

There was a second cause. Every `overloaded` in those three runs answered `/v1/admit`, and none a write. A closed port had made the clients ask first, and a
question was refused at a queue in which the body itself would have waited and been stored.

| Change | Why |
|---|---|
| A client in order returns to its router once that is ready | It ends the herding. After a 503 it still moves for good, which takes load off a full router |
| A stopping router serves on while writes come, and says that it is stopping | A load balancer sent connections to the closed port, and those requests waited 3 s |
| A router ends each connection after 10 to 20 s | Behind HAProxy, a restarted router still had 12% of the load after 25 s. It now has its third |
| The script waits 25 s between routers | `/ready` says nothing of whether the load has come back |
| A question waits for room | See [below](#fair-service) |

The connection's life is the one change with a standing cost. With TLS, 2,000 connections and small batches (`secure -- --duration 45s --heat-for 0s --connections 2000 --batch 1000`,
on two CPUs), pairs of runs side by side gave these changes in points a CPU-second. The second run of each had the CPUs swapped, and that matters more than the life does.

| Life | Points a CPU-second | Worst window's p99, ms: without, with |
|---|---|---|
| 10 s for all (`b3d7aa9`) | −5, +3, −12% | 40, 112; 51, 48; 37, 67 |
| **Drawn from 10 to 20 s** | −11, +2, −14% | 78, 82; 84, 70; 48, 65 |

So it costs about 5% there. Drawing the life keeps handshakes from coming together; these runs are too noisy to prove that it helps. Ending connections
only when the view shows a new router would cost nothing, but a router cannot know when the load balancer has noticed that one. I did not build it then; [the socket loop](socket-loop.md#ending-connections) does.

My first attempt to reproduce the fault showed none: a router was back in 0.1 s, so few collectors saw its port closed.

## The idle second

The router was suspected, and was only waiting. The spare often wins the election, since it has the whole log. It took the routers' calls, committed them,
and handed over at its next tick. Their answers then waited for its replay. All of a lane's eight calls were held that way, until their attempts timed out after 1.15 s.
In one run the leaders were in place 1.0 s after the kill, and writes went on at 2.1 s.

A leader that has to replay now takes no proposal, and hands over at the first acknowledgment.

That left the election's own 0.6 to 1.2 s. But when a process dies its connections close, so the followers know at once. They now stand a tick apart, the spare last.
Only a follower that has also lost the leader votes early, so one broken connection deposes no one. A silent leader still costs the router's 1.15 s attempt,
up to 0.6 s more than the election. Cutting that needs a way to ask another member in mid-call, which is not built.

Every failover had also refused 130,000 to 380,000 points as `overloaded`, for three reasons: the dead group's queue counted as a flood, the call that had waited
shrank the window, and late points were refused as soon as a live one had waited 20 ms.

| How a lane tells an election from overload | Result |
|---|---|
| A gap of 300 ms in the answers (`52763e7`) | Missed the new, short elections: 2 runs of 10 refused about 800 points |
| A gap of 100 ms | Took the start of a flood for one, and refused requests in part (simulated) |
| Forgive the first slow round, or slow calls that are small | The same; with the second, goodput at ten times capacity fell from 538 to 379 requests (simulated) |
| **Another member answered** (`a344f86`) | Refuses nothing, and leaves a flood's start as it was |

## Fair service

Each attempt was a draw, and a batch that had lost often paused longest before the next. Questions now wait in a line for up to 2 s, ordered by the age that the
client gives its batch, so one that is refused comes back at the front. A question holds no body, so the line is cheap. An invited body can still be refused,
and collectors that do not ask still draw lots.

## A store that returns

It had taken 11 to 20 s to be ready, with three stores on one disk. At 4 M points/s with scattered ids, after 20 s away:

| Servers' CPUs | Data | Killed after | Ready after |
|--:|---|--:|--:|
| 8 | In memory | 30 s | 2.1 s |
| 8 | That store's alone on the disk | 30 s | 2.0 s |
| 5, which it fills | In memory | 45 s | 7.4 s |

In the last run, 1.3 s went to reading its own log, and the rest to receiving the log that it had missed, at 370 MB/s, while the other stores' spares replayed.
Nothing waited on a timer, so I changed nothing. These are single runs, and the case of one shared disk was not repeated.
