# Beside other stores

`tools/peers` gives the same points to each store in turn, as fast as it takes them: 40 reports of every meter, scattered 19-byte ids, batches of
5,000 over 16 connections, and 1.5% of the points late. It then waits until background work has ended, and reads back about 1,000 meters, one at a
time. Every value must match, and did in every run here.

| Goal | Result |
|---|---|
| Twice ClickHouse's points a CPU-second, background work included | **Missed.** Round by round, 1.14, 1.28 and 1.38 times with 500,000 meters; 1.74, 1.34 and 1.74 times with 2,000,000 |
| Half of InfluxDB's median time to read one meter when idle | **Missed.** 0.88 ms against 0.73 ms, from separate runs |

## The stores

| Store | Released | Input | Copies | Synced before the answer | Drops a repeated point |
|---|---|---|---|---|---|
| Wattshed: 3 stores, a router and a cold store | | Text | 3 | Yes, on a majority | Yes |
| ClickHouse 18.16.1, MergeTree | 2018 | Binary | 1 | No | No |
| VictoriaMetrics 1.79.5, one node | 2022 | Text | 1 | No | Not by default |
| InfluxDB 1.6.7 | 2018 series | Text | 1 | Yes | Overwrites it |

These are Debian 12's packages. They are years old, and say little about the current products. Wattshed's CPU time and memory are summed over all
its processes, so they pay for three copies. Its disk figure is for one copy. No store was forced to merge.

## Figures

The rows of Wattshed and ClickHouse with 500,000 meters are from commit `ba47c3f`. The other rows are from `7d20600`, in an earlier run.
Both ran on a 32-core AMD EPYC virtual machine that ran nothing else. Each cell is the median of three alternating rounds, with the range for the CPU columns.

```sh
apt-get install clickhouse-server victoria-metrics influxdb
go build -o wattshed ./cmd/wattshed
taskset -c 16-23 go run ./tools/peers -meters 500000 -interval 450ms -server-cpus 0-7 -rounds 3
taskset -c 16-23 go run ./tools/peers -meters 2000000 -interval 900ms -server-cpus 0-7 -rounds 3 -systems wattshed,clickhouse
```

| Meters | Store | Points/s | Points a CPU-second, writing | The same, settled | Ack p50 / p99 ms | Peak memory, B a meter | Disk, B a point | Read p50 / p99 ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 500,000 | Wattshed | 4,968 k | 862 k (820 to 886) | 652 k (623 to 678) | 11 / 36 | 2,011 | 3.7 | 0.88 / 1.34 |
| | ClickHouse | 4,047 k | 550 k (536 to 568) | 530 k (474 to 546) | 15 / 51 | 2,085 | 13.0 | 4.21 / 5.62 |
| | VictoriaMetrics | 807 k | 113 k (109 to 116) | 100 k (97 to 103) | 61 / 666 | 4,692 | 15.5 | 2.14 / 5.30 |
| | InfluxDB | 453 k | 59 k (56 to 63) | 59 k (56 to 63) | 97 / 929 | 16,847 | | 0.73 / 20.39 |
| 2,000,000 | Wattshed | 4,508 k | 944 k (885 to 1,053) | 753 k (713 to 808) | 14 / 26 | 839 | 3.8 | 0.82 / 1.30 |
| | ClickHouse | 3,900 k | 506 k (466 to 547) | 464 k (434 to 532) | 16 / 56 | 701 | 13.0 | 4.89 / 7.08 |

- The short intervals shrink Wattshed's late window to 27 and 54 s, so that it seals every point within the run. Its settled figure includes the
  cost of running idle until then, which weighs less with more points. At the default window that wait is 20 minutes.
- Each of Wattshed's blocks here holds a meter's id for at most 20 points. Some runs also merge their blocks before they are counted, which lowers
  the disk figure. The second round with 500,000 meters had 3.3 B a point.
- InfluxDB's data folder held only 1.2 B a point, so it had probably not yet written out its cache. Its disk figure is left out, and its settled
  figure may be too high.
