# What holds writes up on one-core machines, with the new window?

[The questions](thousand-processes.md#questions-for-separate-machines) were written before the first run. The first three runs left another, which one machine cannot answer since its waits are a third of these:
with scattered ids and stores only 38% busy, which stage makes the median wait 114 ms and the p99 250? That needs `heat-scattered.plan`'s 24 servers for a few short runs, with a build that times each stage.

`next.plan` follows although `heat.plan` has not passed. Its late windows came from half-speed hosts, and the question of a zone's cut and return at 198 nodes does not depend on those.
