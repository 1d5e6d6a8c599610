# How many replicas should apply the log?

## The problem

At 4 M points/s on 8 cores a point cost 1.72 µs, and half of that was applying and flushing it: 27% and 22% of the samples, in three equal
parts. The third part buys nothing while all is well. A write waits for two syncs and for the leader's apply, and a read goes to the leader. A follower
applies only so that it can take over quickly.

## Options

| Who applies | CPU a point | After the leader dies | Built |
|---|---|---|---|
| All three | 488 k points a CPU-second (`57ba13d`) | 0.98 s until writes go on | Yes |
| A majority | 608 k (the same load, just before `bf8517b`) | 0.72 s in one run, about 1 s in others | Yes, and kept |
| The leader alone | Perhaps a fifth less again | A replay of up to 45 s of log, and a table of 6.7 M meters: about 10 s | No |
| A majority, and the third gets no log | Less network and disk | The same as a majority | No |

The two measured rows are single runs of 40 M meters for 70 and 120 s. Resident memory fell from 16 to 11 GiB. The third row misses the 2 s that a failover may take; its
10 s is how long an audit waited for two resting replicas a store. The fourth would leave the newest minute with two copies, and we promise three.

Any majority that survives a fault has a member of any other majority. So if one majority keeps its machines current, some survivor can always
serve at once. That gives the rule for every number of replicas: two of three apply, or three of five.

## Why it was cheap to build

A replica could already vote with its machine closed, copy a peer's checkpoint by file name, and replay from a checkpoint. Resting is those three in a loop.
The machine stays open as a view of the last copy, so sizes, floors and the scrub need no second path. When followers also began to
[copy the leader's runs](run-shipping.md), all replicas came to hold the same files, and a change of leader costs the resting one no new copy.

Nothing that a client is told depends on it. Whether to rest rides on Raft's own messages, as four numbers, so there is no polling and no new state in control.
A wrong decision costs time only.

We considered resting only under heavy load. It is always on, since a path that only the largest clusters take is a path that tests do not reach.

## What it costs

- A second failure within about 10 s of the first, at full load, can leave a majority with no current machine. Writes then wait for a replay. With three
  replicas that needs the first store to have come back already.
- An audit of a resting replica waits for its replay.
- A fault in the leader's memory while it builds a file now reaches every copy. Checksums catch damage after that moment, as before.

## What went wrong

- **Handing over to a sleeper.** A leader that drains chose the follower with the longest log. That could be the resting one, which would hand it back. Every
  message now says whether its sender could serve.
- **A log that never shrank.** A spare that could get no copy woke, replayed, and rested again before its next checkpoint, which dropped the work. My
  test of that passed over 10 simulated minutes and failed when I cut it to 6 to save time. It now rests only on a checkpoint that covers its replay.
- **The same, for large files.** A block of 22 GB can be neither copied nor merged within those limits. [The review](review.md) found that and three more.
- **Readiness.** Counting a roused replica as catching up would have made both surviving nodes fail `/ready` at the moment when a third died.
- **`points_applied`** is a public count of points stored. A resting replica would have counted in lumps of 45 s, so it takes the leader's tally for entries that it has logged.

## A death rouses no spare

At first any failure roused the spares. Their replay took 8 cores from 5.0 to 7.2 in use, on the two stores that every commit then needed. On six one-core stores at their peak,
leaving the spares alone cut the worst p99 at a kill from 2.6 to 5.2 s (four trials) to 0.3 s (one).

It also bought nothing. With one of three dead, the next death ends the majority whoever is current. So a silent member counts toward the majority that applies. A spare stands in only when
living members have left the group uncovered for a minute. The price is that a member which returns has no cover: it copies the leader's last checkpoint, and replays the rest under the scheduler.

Three stores and a router on one core, at 670,000 points/s with one store away for 12 s, gave these in three pairs of runs side by side. The pairs shared a disk and a generator's core,
and the first was slow on both sides, so only the processor time is firm.

| The spare | CPU-seconds | Worst p99 of 10 s, ms | The store was ready after |
|---|---|---|---|
| Roused after 2 s | 39.2, 40.4, 38.9 | 4,543; 8,475; 725 | 1.9 s, not by the end, 0.9 s |
| **Left alone** | 36.6, 37.4, 35.7 | 4,708; 1,210; 141 | Not by the end, 11.9 s, 8.9 s |

Sealing needs a majority to hold each new block, and a resting replica never applies the entry that names it. So at first a death stopped all sealing. The leader's question now makes the spare fetch the block.

"Current" had meant within 256 entries, which is 10 s of writes that come once a beat. It now also means within 2 s. A replica asks for the lead only after 15 ticks in which it has applied all that
was committed a tick before, and while no other replica of its node replays.

The four flags that said all this became three states, in `duty.go`, with one function from a state and a situation to the next.

## Two more uses

A follower that applies too slowly had an unbounded log, since nothing slows its leader. It now rests until it has copied the leader's checkpoint, and the spare
stands in for it. A restarted store does the same in place of replaying what it missed.
