# The first release's figures

These pages hold the runs up to `af08deb`, with that commit's commands. [Benchmarks](../../docs/benchmarks.md) has the present ones.

[`wattshed bench`](../../docs/bench.md) defines the number and the gates. Unless a page says otherwise, the machine is a virtual one with 32 CPUs (AMD EPYC),
128 GiB and one disk, and the cluster is three stores, a router and a cold store on loopback. The first version that ran the main job is
commit `ace122f`, tagged `baseline`.

| Page | Figures |
|---|---|
| This one | The whole fleet, a soak, and cutovers |
| [Traffic](traffic.md) | Shapes of traffic, overload, faults and changes at the peak, and the gain over `baseline` |
| [Peers](peers.md) | ClickHouse, VictoriaMetrics and InfluxDB on the same points |
| [Depth](depth.md) | Seven days hot and three years cold; the block format |
| [Reading](reading.md) | Each kind of query |
| [Autopilot](autopilot.md) | Following a heatwave |
| [Scale](scale.md) | 13 to 1,000 one-core machines |
| [Operations](operations.md) | TLS, the cold store and the console |

## The whole fleet

One run of 23 minutes at `f7671a6`, with default settings and regional ids. Windows filled and closed, and sealing was due during the heatwave.
A cgroup limited the five servers to 32 GiB together, page cache included. Other work kept many of the remaining CPUs busy. A run needs 50 GB of disk.

```sh
taskset -c 28-31 wattshed bench --meters 40000000 --duration 23m --heat-at 18m --heat-for 4m30s \
  --partitions 2000 --queries 500 --audit-share 0.002 --server-cpus 20-27
```

| | Result | Goal |
|---|---|---|
| **The number** | **499,210** points a second for each of 8 cores | 500,000, on 8 |
| Points | 4.0 billion; 3,993,681 a second in the heatwave. None had to be sent again | |
| p99 wait of the first 10 s, when every meter is new | 72 ms | Under 250 ms |
| Worst p99 of any later 10 s | 58 ms | Under 250 ms |
| Wait for an acknowledgment: p50, p99 | 14.2, 29.6 ms | |
| Points a CPU-second, all roles, background work and queries | 662,615 | Twice [ClickHouse's](peers.md) |
| Cores in use | At most 6.5 | |
| Resident memory of all five processes | At most 15.3 GiB: 137 B a meter and replica | 200 B |
| One meter's recent readings, beside 500 queries a second: p50, p99 | 1.9, 8.2 ms | p99 under 20 ms |
| Hot bytes a point and replica, mostly still in runs | 3.15 | 2.0, which [merged blocks](depth.md#the-block-format) meet |
| Audit of 0.2% of the meters and partitions | Clean | |

- The number is the load that was offered, which is 0.16% under 4 M points/s. The cores were not full, but 5 cores with 20 GiB [missed the gate](../small-memory.md) at `b9615b3`. Six and seven were not tried.
- The goal is a run of 30 minutes. One at `ba47c3f`, under the same limit, had a worst window of 72 ms. **It does not count**, because its audit gave up on a resting replica's
  [slow replay](../small-memory.md#a-replay-that-waited-for-the-disk), which `f7671a6` shortens. The last 30-minute run that counts is of `c3a0c42`, with no limit on memory.
- The queries' percentiles cover the whole run, and not the heatwave alone.
- One replica in three [rests](../../docs/architecture.md#replica-groups) and keeps no meters, so each of the other two takes about 207 B a meter. With all three awake after a
  store's failure, a short run took 18 GiB, or 160 B a meter and replica.
- With scattered ids the same load [passes in short runs](traffic.md#at-the-peak), on a disk that is quick enough.

## A soak

```sh
taskset -c 24-25 wattshed bench --meters 1500000 --scattered --duration 70m --heat-at 30m --heat-for 10m --reshape-every 30s \
  --hot-retention 20m --cold-bucket 1m --cold-retention 45m --server-cpus 20-23
```

One run at `4790b39`, with the default late window: 451 million points across 142 cutovers. It passed every gate, and no point had to be sent again.
The wait's p99 was 32 ms, and 119 ms in the worst window. The audit of every meter and replica was clean. It read back 113 million points raw and 165 million in
summaries; the other 174 million had expired.

Each figure is the sum over all processes, at its highest in samples 15 s apart. The heatwave is from minute 30 to 40.

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | 60–70 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Resident memory, MiB | 1,825 | 2,276 | 2,408 | 2,505 | 2,453 | 2,527 | 2,492 |
| Open files | 1,380 | 2,251 | 2,425 | 2,437 | 2,430 | 2,433 | 2,459 |
| Write-ahead logs, MB | 585 | 592 | 601 | 1,209 | 1,007 | 677 | 558 |
| Stores' disks in all, MB | 2,125 | 4,115 | 5,272 | 5,683 | 5,483 | 5,224 | 4,839 |
| Cold store, MB | 0 | 2 | 323 | 1,005 | 1,515 | 1,545 | 1,553 |
| Log entries waiting to be applied | 21 | 26 | 17 | 25 | 16 | 15 | 20 |
| Meters in memory, millions | 6.0 | 6.3 | 7.0 | 7.1 | 6.7 | 7.0 | 7.3 |

- Without moves, two replicas would keep 3 million meters. A group forgets moved meters only [in bulk](../../docs/autopilot.md#what-it-leaves-alone), so here it keeps over twice as many.
- Hot data took 8.0 bytes a point and replica. On one store near the end, a third was sealed blocks, and more than a third the lists of ids that go with runs.
- The servers used about one core, 104,000 points a CPU-second, with queries and the cold tier's work. The load was a small part of what four cores carry.

## Cutovers, and control's faults

```sh
go build -o wattshed ./cmd/wattshed && go run ./tools/cutover --outage 10m
```

One run at `4790b39`: three control nodes, six stores and 20 batches a second, each read back, on six CPUs that other work kept busy.

| | Result | Goal |
|---|---|---|
| From a request until its scheme is in force | At most 3.97 s, of 8 | 5 s |
| No fault | p99 15 ms | |
| The control leader killed | No refusal; p99 31 ms | No refusal |
| All of control down for 10 minutes | No refusal and no failed read in 12,014; p99 26 ms | Writes and reads go on |
| A router paused for 30 s across a move | 442 of the 629 batches sent to it had to be sent again. All read back | Nothing misplaced |
| From a request to move off a group with no majority, until a write | 3.8 s | |
