# Benchmarks: the autopilot

## On real processes

```sh
go test ./test/autopilot -run '^$' -bench . -benchtime 1x -timeout 30m
```

Each run has one process for each store, default settings, and 1 M meters (67,000 points/s before any heat), and ends with an audit of 100,000 of them. All audits were clean.
Figures are from one run of each at `b27b82b`, on six CPUs of a 32-core AMD EPYC.

*Busiest* is the points that the busiest store applied, over the stores' mean. *Worst* is its highest value in any 5 s, and *final* its value in the last 15 s.
*Back within 1.25* is the start of the first 5 s from which it stays there. A [resting replica](../../docs/architecture.md#replica-groups)'s points count as applied, though
they cost its store less CPU time.

### One region triples, on 12 stores

| Layout and heat | Worst | Back within 1.25 | Last scheme in force | Final | Schemes | Partitions before, in and after the heat |
|---|---|---|---|---|---|---|
| 8 partitions, 25% of the meters | 1.32 | 3.5 s | 10.5 s | 1.04 | 2 | 8, 17, 8 |
| The same with the autopilot off | 1.41 | never | | 1.34 | 0 | 8 |
| 12 partitions, 8% | 1.21 | never left | 11.5 s | 1.01 | 2 | 12, 14, 12 |
| 48 partitions, 25% | 1.04 | never left | | 1.01 | 0 | 48 |
| 12 partitions, 25%, scattered ids | 1.01 | never left | | 1.00 | 0 | 12 |

The first scheme is in force 6.5 to 7.5 s after the heat starts. One scheme merges everything back, 22 to 24 s after it ends. Until then the cooled stores are
underused, and the busiest was at up to 1.20 times the mean. An earlier run of the first row reached 1.47 then, and was over 1.25 for 20.5 s.

### Other changes

| Change | Result | Final | Schemes |
|---|---|---|---|
| 9 stores start with no sample of ids | From 3.0 to within 1.25 in 9.5 s | 1.08 | 1 |
| A store is added to 3 | It has 70% of the mean 7.5 s after its process starts | 1.05 | 1 |
| A store is added to 9 | The same, in 7.5 s | 1.03 | 1 |
| Half as many meters again arrive over 35 s, above all other ids, on 6 stores | Worst 1.20 | 1.01 | 3 |
| One meter sends as much as half the fleet, just after an operator's move, on 6 stores | From 1.41 to within 1.25 in 7 s | 1.14 | 1 |

## The planner's cost at 1,000 stores

```sh
go test ./internal/role/planner -run '^$' -bench Thousand -benchtime 10x
```

With 40 M meters and 2,000 partitions, on one core of that machine while it was busy. At this size control checks the groups twice a second, and plans once.

| Call | Time |
|---|---|
| Form 1,002 groups in three zones | 31 to 56 ms |
| Check the groups | 3 to 6 ms |
| Plan, with an even load | 9 to 17 ms |
| Plan, when a quarter of the fleet has tripled | 41 to 63 ms |
| Plan, in the 30 s after those splits | 34 to 51 ms |
