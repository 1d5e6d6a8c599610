# Which senders can bear the beat?

## The problem

A router judged its senders by how long each connection rested between an answer and its next request. A proxy, a gateway or Go's `net/http` reuses the connection that was answered last.
So a pool's connections rest for half of whatever step they are given. The router took that for what they could bear, halved the step, and went on halving. Each call became an entry and a sync.
The manual advises such a proxy, and the bench gave each collector its own connection, so it never saw this.

## Options

Only the last was built. The first has figures from a prototype.

| Option | Outcome |
|---|---|
| Keep the trials, which compare the rate of requests on and off the beat, and let only those judge a pool | It restored the cost. But it has to guess first that the senders are a pool, leaves the beat to measure, and a fifth of its trials failed wrongly |
| Send as soon as every connection in use has a request open | A pool then grows by itself until the beat comes first. But one idle collector beside eight loaders keeps the loaders on the beat for good. And about one step in three uses up a pool by chance |
| Send when requests stop coming | At 130 requests a second, which is a router's share of the fleet, they stop in nearly every step |
| Count the connections that come back in each step | A loader's all do. So do 99% of an evenly paced pool's |
| Skip a sending, and count what still comes | It idles the stores, and shows nothing if calls take over a beat |
| **Withhold the answers for two beats, and count what still comes** | Kept |

Nothing in steady traffic tells the two kinds apart, so something has to be disturbed. Whoever comes in the second beat without any answer waits for none. The points go to their groups meanwhile.

- The count also gives the size of the crowd. Senders that run out get the longest step that they would last through, by that size and their rate. So a small pool gets a part of the beat too.
- A count that finds few is repeated at once, and believed only if the senders come straight back and run out again. Otherwise the end of a burst, or chance at 100 requests a second, would end the beat.
- A connection that has rested for 160 ms, or is new, was not waiting. While four in five requests are such, there is no count. That is the one use of a rest that is left, and a pool cannot mislead it.

## What it gained

16 stores and 6 routers on six CPUs, with 800,000 shuffled points and 150 queries a second, for 25 s. Each figure is one run, and every audit of a sample was clean.

| Thousand points a CPU-second; median and worst p99 in ms | Own connections | A pool |
|---|--:|--:|
| `4c6f07b7` | 376; 39, 66 | 199; 21, 56 |
| `06171ee9` | 399; 38, 67 | **417**; 60, 109 |

With 60 uneven routers and pools, at 1.5 M scattered points/s, three alternating runs gave 164, 181 and 176 at `4c6f07b7`, and 292, 301 and 263 at `bf62ea6f`. That includes [the relays](relays.md).
The worst p99 rose from 87, 61 and 61 ms to 122, 121 and 304, the last while the host took time away.

In the table, the pool is now the cheaper. Among collectors with their own connections, the busiest come back within 160 ms, so the router takes them for waiting senders and keeps to every beat. A pool hides them, and gets every second one.

## What it costs

- The longest wait behind a pool rises from about 90 ms to 120, once in 8 s at most while the traffic is steady.
- Senders that wait lose one or two beats for each count. They are counted again only when their rate changes by half or more of them appear. In the simulator they keep over 95% of their rate.
- A lone waiting sender inside a busy pool gets 12 answers a second. Beside collectors with their own connections it gets 25, as before, and alone or beside a few it never waits.

**A wrong guess.** I took a pool that runs out for senders that wait. On separate machines the pools ran out because the stores were slow, and routers left the beat just then. `819a45cc` keeps a router on the beat while its team is busy.
