# Headroom

Operators could see how busy a node was, but not whether that mattered: jobs take all idle time, so a healthy store may show 100%.

Each node reports what its cores did in the last two minutes, by class, from the [ledger](one-ledger.md). Control projects two events from that.

| Choice | Why |
|---|---|
| Scans and catching up are left out | They make do with what is left |
| The kernel's time grows with the load, up to twice the live work | On one-core machines sending took 40% beside 20% of computing. More than that is other programs, which would make an idle laptop look full |
| A lost zone multiplies the load by all nodes over the survivors, for each role | Resting replicas wake, so the survivors share all the leading and the applying |
| A heatwave multiplies it by 1.5 | A quarter of the fleet triples, and the autopilot spreads that |
| Over 90% is too much | Leads move below 10% of spare time |
| It is no health problem | A cluster that serves all its load is healthy. The metric allows an alert |

## Checked against the event

In the simulator, with six stores and three routers in three zones, the busiest store was 67% busy. Status said 61%, since its average included the idle start, and foretold 92% for both events.
That store then took 96% in the heatwave, and 97% without a zone. It has not been checked on real machines, where a message costs less for each point as the load grows.
