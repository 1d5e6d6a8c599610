# The target, the number, and how it is measured

## The target

| | |
|---|---|
| Fleet | 40 million meters, one report of three values every 15 s: 2.7 M points/s |
| Heatwave | A quarter of the fleet triples: 4 M points/s |
| Late data | Up to 10 minutes late, tens of thousands of points a second |
| Cluster | 60 routers, 2,000 partitions, 3 replicas, 3 to 1,000 nodes, 500 queries/s |
| Goal | That heatwave on 8 cores and 32 GiB, which is 500,000 points/s a core |

## Why this number

The number is distinct acknowledged points a second for each provisioned core, at 4 GiB a core, with every server role counted. Three simpler
figures were set aside, because each can be good while the product is bad:

- **Points a second** grows with the hardware, and users pay by the machine.
- **Points a CPU-second** ignores memory, which grows with the meters and not with the rate. It is reported beside the number, since it is the
  one figure that can be compared with other stores on a shared machine.
- **Throughput in a closed loop** hides stalls: a sender that waits sends less, and so records one slow batch where a fleet would have had
  hundreds. A cutover or an election is just such a stall.

So load is open loop, it grows only by adding meters, and a wait starts when the batch was due. The p99 is judged in each 10 s window and at each
cutover, because over a 30-minute run a 10 s stall is 0.6% of the batches and a single p99 would not show it. With under 100 batches in a window
the p99 is the longest wait, so small runs are judged more strictly than large ones. [The manual](../docs/bench.md) lists all the gates.

## A generator with no state for a meter

The generator has to send the whole fleet's heatwave from a few cores, and later say what every answer should hold. Thirty minutes are 5 billion
points, so by arithmetic a copy of them at 10 bytes each is 50 GB, and even a bit for each is 600 MB. Neither was built.

Instead every id, stamp, value and delay is a hash of the seed, the meter and the report's slot. A point can be reached from both sides: a batch
lists its points for sending, and a meter lists its points, each with the batch that carried it, for checking. A test holds the two listings equal.
The record of acknowledgments is then one word for a batch. A late point needs no queue: a batch tries each of a flaky meter's last 120 ticks and
takes those whose drawn delay lands in it. That also gives 10-minute-old points in a run's first second, which a queue would give only after ten minutes.

Against a server that discards its input, 40 M meters with scattered ids and 500 queries/s ran at 3,993,312 points/s in the heatwave on 1.6 cores
and 144 MB, with 1% of the meters on the audit's roster. A line costs 150 ns to make, and that time is inside the measured wait.

### Values

A random walk cannot be computed without its past. Each series is therefore a sum of levels that are held for 1 to 67 reports, with noise on top.
The risk was data that compresses better than real data, so a test holds the steps to those of public recordings of homes and an office:

| Field | Recordings: bits a step, repeats | Generator |
|---|---|---|
| Voltage, 0.1 V | 4.2 to 4.8, 7 to 12% | 4.51, 9% |
| Load, 1 W | 5 to 7, 10 to 30% | 6.22, 13% |
| Temperature, 0.1 °C | about 0.8, 80% | 0.85, 82% |

The match is of first-order steps only. Temperature runs in straight ramps and appliances switch on fixed grids, so a coder that learnt those
patterns would do better here than on real meters. A codec's figures should also be checked on the recordings.

## Reading everything back

The audit reads each point four times: once through a router and once from each replica. Parsing was the cost to beat.

| Row parser | ns a row, two runs | Allocations |
|---|---|---|
| `encoding/json` into a map, since field names vary by cluster | 2,673; 2,314 | 19 |
| `encoding/json` into a fixed struct | 1,444; 1,645 | 1 |
| A scanner for this one shape (chosen) | 290; 360 | 0 |

With it, 4 M meters for 90 s (28 M points, 112 M rows) were audited in 19 s. The whole fleet for 30 minutes is 20 billion rows, about an hour at
that pace, so such runs audit a stated share.

Meters are checked by a merge: the auditor sorts them by id, at 8 bytes each, and walks that list beside the answer. No id is ever parsed, and a
meter that is missing altogether is noticed in the same way as a missing point.

## Can the audit fail?

`TestTheAuditFindsEachPlantedFaultAndNoOther` runs the whole bench against a small fake cluster that loses, doubles, misplaces, invents, delays or
alters a point, raw and in summaries. One alteration is a float's last bit. Each must be reported as that fault and no other.

The first version had two holes, found by reading it and not by a failure. It looked on the replicas only for points of listed partitions, so a gap
in the layout would have hidden whatever fell into it. And it accepted true points from outside the range that an answer stated. It now checks both.

A third hole was in a gate. For its first hour the bench read the backlog under a name that no store exported, took that for zero, and so could
not fail on it. The gate's own test had set the figure directly. A metric that no server reports now fails the run.

What it still cannot see:

- the values in a summary that holds some, but not all, of the points whose acknowledgment is unknown;
- the placement of points that have gone cold, since summaries do not name a partition;
- whether an acknowledged point was synced. That is left to the simulation and the tests that cut power.

## Wrong guesses

- **That waiting for deferred work is free.** Wattshed seals a point 15 to 20 minutes after its stamp. Waiting for that after a 13 s load took its
  figure from 512,000 points a CPU-second to 113,000, nearly all of it the cost of idling. The side-by-side benchmark can now shrink the interval
  and the late window together, which gave 582,000 and 391,000 on a quiet machine.
- **That the demo's heatwave would make the autopilot act.** With 24 partitions dealt across the groups, it made no change in 120 s: the layout had
  already spread the hot region. The demo now starts with six, and the first split comes 6 s into the heatwave.
- **That bytes a point could be read from a short run.** It came out at 1.01 in an 11 s saturating run and at 6.18 in a 90 s one. Points still
  in memory take no disk, and unsealed runs take more than blocks. The figure means something only after the late window has closed.
