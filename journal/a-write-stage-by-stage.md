# A write, stage by stage

## The question for separate machines

With scattered ids a request of 5,000 points took 96 ms on 24 one-core hosts, and its typical call 22. Where does the rest go, and which way of coordinating routers and leaders shortens it?
One machine cannot say, since a packet costs it a fraction as much, and its cores are all alike. The smallest cluster that has the effect is that of `heat-scattered.plan`: 15 stores, 9 routers and 3 generators.
The main job's 58 windows were all late. That needs the 107 hosts of `main.plan`, since its cost is the messages of 60 routers to 30 stores.

## Where the time goes

Routers now time each stage of a write. The rows in brackets come from the build that held the rivals below, `45758b4b`. These are heatwaves with no fault, before any change.

| Stage, ms: half; 90%; 99% | `heat-scattered.plan` | `main.plan` |
|---|--:|--:|
| (The generator wakes, and makes the lines) | 1.7; 2.9; 6.0 | 0.5; 1.7; 11 |
| The upload | 0.9; 11; 22 | 0.2; 0.7; 3.4 |
| The queue | 0.8; 5.8; 21 | 0.6; 3.3; 16 |
| Parsing | 0.6; 1.6; 5.4 | 0.1; 0.2; 0.7 |
| The door | 0.1; 0.2; 24 | 0.1; 18; 128 |
| **Waiting for the step** | **17; 35; 45** | **32; 61; 85** |
| **Waiting for the last call** | **27; 45; 99** | **85; 174; 352** |
| The whole request | 62; 85; 142 | 144; 246; 448 |
| One call, at its router | 16; 29; 53 | 40; 76; 157 |
| … (its last frame's way to the store) | 1.3; 3.0; 11 | 3.2; 13; 40 |
| … (held for the leader's phase) | 2.8; 5.6; 11 | 3.7; 8.0; 22 |
| … (until three replicas have synced it, and the leader has applied it) | 7.9; 20; 40 | 11; 31; 88 |
| … in the relays, and on the way back: the rest of the typical call | 1 | 21 |

The limit is 8 ms: three round trips, a sync and 2 ms of work. A body also lies unread for about 5 ms before its upload is seen to begin.

| % of the time: computing; sending; on disk; stolen; waiting | `heat-scattered.plan` | `main.plan` |
|---|--:|--:|
| Stores | 14; 25; 1; 2; 58 | 22; 31; 1; 6; 39 |
| Routers | 13; 27; 0; 2; 58 | 13; 30; 0; 4; 53 |
| The three busiest stores: waiting | 45 to 54 | 18 to 21 |

**Why the last are last.** A request waits for all groups, and a group for all its members that are in sync, so the slowest of all the stores sets each wait. Much the same five of 30 hosts were last in every run.
They have the same points as the rest, but their packets cost more, and they lose more of their time the busier they are. In the worst case one spent 52% on sending and lost 27%, with 950 messages and only 80,000 points a second.

I had taken the tail for stalls of whole hosts. A probe at real-time priority on each host found one gap of over 70 ms in five minutes, on a router, while 2,637 commits took that long.
Traces of the slow stores show a full core, on which readers and the log wait up to 90 ms behind the work of applying.

## What was tried

One build held all the rivals, and chose among them by the wall clock every 10 s. Each figure is over 2 to 8 windows, beside the usual design's in the same run. Hosts differ so much between minutes that a tenth is noise.

| Rival | Plan | A request's half; 99%, ms: usual | With it | Stores busy: usual; with it | Verdict |
|---|---|--:|--:|--:|---|
| **One relay for all of a store's groups** | Main | The step: 29; 85 | **17; 50 to 69** | 61; 62 to 64% | Kept |
| A step of 20 ms, on hosts that lose 2% | Heat | 62; 142 | 49; 118 | 42; 55% | Built in `3b9eb880`, and removed |
| … that lose 6% | Heat | 77; 164 | 67 to 71; 180 to 202 | 52; 64% | |
| A step of 10 ms | Heat | 77; 164 | 74; 179 | 52; 75% | Lost |
| No hold and no wait for a sync's phase | Heat | 62; 142 | 63; 129 | 42; 47% | Lost |
| A leader proposes once all its routers have called | Heat | 62; 142 | 59; 160 | 42; 43% | Noise |
| The port reads at once | Heat | 62; 142 | 60; 128 | 42; 40% | Noise |
| Relays pass calls on at 5 ms, and hold answers for 3 | Main | 144; 448 | 137; 335 | 61; 63% | Noise, for 40% more of a router's messages |
| A majority commits, which is unsafe, as a bound | Heat, and main | 68; 163, and 144; 448 | 64; 156, and 136; 462 | The same | So the guard against an old disk costs about 6% |
| TCP delays every acknowledgment | Both | The calls, in main: 104; 564 | 97; 348 | The same | No fewer packets |
| Followers apply late in the beat | Both | The same | 96; 416 | The same | Noise |
| Followers apply as jobs of the scheduler | Main | The calls: 108; 507 | 92 to 95; 455 to 732 | The same | Noise, though the likeliest to try again |
| Five threads for two | Main | The same | 118; 444 | The same | Lost |

**The relay.** A step of 80 ms showed although the stores had room for 40. Each group had its own relay in a team, so a store that had taken over a second lead had twice the callers, and asked for every second beat.
With scattered ids each request then waited for that one store, and some store nearly always has two leads.

**The shorter step** is the only rival that nears the goal of 40 ms, at 45 to 49. The version that was built took it only while the stores were under 42% busy. At that edge routers went in and out of it, and two of five windows were late, against none.
It spends a quarter more of a store's time on 12 ms that no gate asks for, and time is what the slow hosts lack.

## At the end

Each pair ran on one set of hosts, at different times, and once. A window counts as late if any generator had a p99 of 250 ms in it. Every audit was clean.

| Plan | Build | Late windows | Wait: half; 99%; worst window's 99%, ms | Stores lost to their hosts | Points a CPU-second |
|---|---|--:|--:|--:|--:|
| `heat-scattered.plan` | `8f602b28` | 31 of 156 | 71; 223; 590 | 3.1% | 702,000 |
| | `29a5d6db` | 9 | 64; 181; 569 | 1.6% | 698,000 |
| `main.plan` | `8f602b28` | 54 of 58 | 149; 1,122; 2,247 | 6.5% | 189,000 |
| | `035f565d` with no glossary | 50 | 125; 689; 1,210 | 4.4% | 186,000 |
| Six minutes of the first, with a pause and a wipe, while a tenth of each server's core is taken | `29a5d6db` | 30 of 36 | 111; 335; 672 | 1.8% besides | 753,000 |

**The hosts were quieter for the new builds, so not all of the gain is theirs.** On these hosts the release did not fall behind either. In the last row a loop at real-time priority took the time, 5 to 35 ms at once, and no write waited over 1.6 s. The release did not run so.
Of the nine late windows, two are those of the pause and the wipe, and one that of the replacement's start. The last four of the run were late too, and were not traced.

| Stage at the end, ms: half; 90%; 99% | `heat-scattered.plan` | `main.plan`, at `57ab2f21` |
|---|--:|--:|
| The upload | 0.9; 11; 22 | 0.2; 0.7; 3.6 |
| The queue | 0.9; 6.5; 25 | 0.6; 3.3; 22 |
| Parsing | 0.7; 1.8; 6.0 | 0.1; 0.2; 0.8 |
| The door | 0.1; 0.2; 27 | 0.2; 22; 248 |
| Waiting for the step | 17; 36; 45 | 17; 34; 65 |
| Waiting for the last call | 28; 55; 112 | 95; 183; 359 |

On one quiet machine of 32 cores, `f842d99e` ran alternately with each earlier build for 46 s, with 8 cores for the servers. These are thousands of points a CPU-second.

| Traffic | Earlier | Now |
|---|--:|--:|
| 12 million meters' collectors, against `8f602b28` | 561, 602, 617 | 598, 598, 428 |
| 20 million, in large scattered requests | 875, 986, 1,009 | 983, 988, 817 |
| 6 million with no `--batch`, against `ace122f` | 251, 321, 336 | 511, 436, 521 |
| 10 million, in large scattered requests | 242, 311, 303 | 841, 724, 854 |

In the third run of the first two rows the host withheld 213 s, and the collectors missed the gate with 5.2 s. Otherwise a point costs what it did in the release.
The baseline's bench sends large requests by default, and it has no beat, so its typical wait is 7 to 13 ms against 36 to 60.

## What stands in the way

| Obstacle | The measurement | What would move it |
|---|---|---|
| A request waits for the slowest of all stores | In `main.plan` a typical call takes 40 ms, and a request's last one 95 | Fewer stores for each request, which needs stores with twice the room |
| Slow hosts have as many points as quick ones | Stores have 19 to 54% of their time left. The scheme changed for that only after a kill | Levelling by each host's own speed, before it is full |
| Messages cost the same however few points they carry | A leader has about 1,300 a second. The slowest host was full at 950, with a fifth of its points | Fewer entries than 57 a second for a full store's groups |
| An heir has to replay first | Once, a full leader kept a group for 26 s. Its heir was full too, and gave upkeep 31% of its core | Putting upkeep off for such a replay. Not built |
| The beat | 17 ms of a typical 64 | A shorter step, where a packet is cheap |
