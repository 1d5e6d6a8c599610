# Figures of earlier releases

These were measured before `4c6f07b7`, on the [manual's machine](../docs/benchmarks.md), and are from `0c5003d` unless a commit is named. They stood in the manual until it had come to cite 17 commits.

## Summary

Each link has the whole table, with its commit and conditions. Bold figures **miss** their goal.

| Subject | Method | Result | Goal |
|---|---|---|---|
| [Collectors' traffic](#the-cost-of-a-write) | `tools/traffic.sh` | **511,000 to 552,000** points a CPU-second, or **410,000** if scattered | 800,000; 500,000 |
| [A backlog](#a-backlog) of a tenth of 40 million meters | `wattshed bench --backlog 60m` | Six hours would take 15 to 29 minutes, or **42** with scattered ids | 30 |
| [The change feed](#a-backlog) | `tools/follow` | 40 million meters would take the cluster 1.1 cores | |
| [Faults at the peak](#on-separate-machines) of 40 million meters, on 24 to 39 machines | `tools/scale/heat.plan` | **8 to 19** late windows of 156 | One for each fault |
| [A cut zone](#on-separate-machines) at 25 million points a second, on 195 machines | `tools/scale/next.plan` | A p99 of **1.6 s**. After a short cut, waits of up to **21 s** | 250 ms |
| [ClickHouse](#beside-clickhouse), with one copy and no sync | `tools/peers` | **1 to 1.5** times its points a CPU-second. Stored totals are far quicker, and scans **about equal** | Twice |
| [A full cluster](#a-full-cluster) | `tools/depth/full.sh` | The fleet's year by hour would take 1 s, and `top` of a day 2 to 5 minutes. 2,000 meters' year takes **2.3 to 3 s** | 10 s; 2 to 6 min; 2 s |
| [Importing](#importing) | `tools/importcost/run.py --check` | **0.7 to 1.3** million rows a CPU-second | 2 |
| [Feeders](#feeders), beside writes | `tools/depth feeders` | A feeder's day takes 0.1 s, and its year **3 s** | 0.3; 2 s |
| [A store fails](#failover-and-repair) at the peak | `tools/failover/table.sh` | The longest write takes 0.4 s after a kill, 0.7 after a pause, **2.4** on a slow link and **11.5** with a stolen core | 1 s |
| [Repair](#failover-and-repair) | The same | 100 to 208 MB/s, and **less** on busier stores | 100 |
| [Backup and restore](#backup-and-restore) of 75 s of 40 million meters | `tools/restore.sh` | 35 s each. A full open window takes minutes to restore | |

## The cost of a write

These are [three alternating runs](traffic-rows.md#the-finished-code) of rows of `tools/traffic.sh`, shortened to under a minute, with other clusters on the other CPUs. Figures are thousands of points a CPU-second, new meters included.

| Traffic | `ace122f` | `d5497f8` | `9695d59` | Its worst 10 s p99, ms | Goal |
|---|--:|--:|--:|--:|--:|
| Collectors, on 22 one-core nodes | 86 to 91 | 364 to 406 | 511 to 552 | 136 | 800: **missed** |
| The same with scattered, shuffled and jittered lines | | 302 to 353 | 409 to 416 | 144 | 500: **missed** |
| Collectors, with 60 routers | | 360 to 443 | 448 to 463 | 145 | 500: **missed** |
| Large requests, with time sped up so that they are sealed | 246 to 266 | 418 to 484 | 447 to 545 | 101 | |
| 15 M new meters in 15 s | | 514 to 572 | 536 to 656 | **960** | |

## A backlog

A tenth of 40 million meters delivers held-back readings while the whole fleet reports. The goal is six hours of them in 30 minutes, or 3.2 million points a second, with the live p99 within the gate.

```sh
taskset -c 18-31 wattshed bench --server-cpus 0-15 --meters 40000000 --batch 5000 --partitions 2000 --duration 260s --heat-for 0s \
  --warmup 15s --backlog 60m --backlog-at 18s --audit-share 0.0002
```

These are [single runs](backlog-at-full-size.md) of `e1cd4e8`; scattered ids ran on `bcc1604`. A backlog's last 15 minutes take the live path. Up to 18% came after the fleet had stopped.

| Backlog | Million points a second | Worst live p99, ms | Six hours, extrapolated minutes |
|---|--:|--:|--:|
| 60 minutes, by time | 3.36 | 156 | 29 |
| 30, by meter; resent | 6.4; 4.3 | 76; 248 | 15; 23 |
| 30, scattered ids | 2.3 | **272** | 42: **missed** |

Resending by time is far slower, and delayed live points up to **393 ms**.

A trickle of lone late points (`BenchmarkLate`) costs 12 µs and 71 written bytes each, keeps at most 45 files a group, and slows one meter's read from 13 to 115 µs.
Twelve consumers (`tools/follow`) read 6 million meters' change feed at 4.4 million readings a second, on five CPUs with no writes. So following 40 million would take the cluster 1.1 cores.

## On separate machines

Each node has a virtual machine with one core and 4 GiB. Traffic passes through tunnels that take 0.1 ms of that core for each packet, and hosts differ by up to twice. Each row is one run, with 500 queries a second.
[The journal](last-runs-at-scale.md) has the others.

`tools/scale/heat.plan` is 40 million meters for 26 minutes. At the peak, stores are killed, paused, emptied, starved of CPU and replaced. These are runs of `157ca64`.

| Traffic | Stores + routers | Late windows: of 100 before the faults; of all 156 | 10 s p99: median, worst | One meter's read, p99 |
|---|---|--:|--:|--:|
| Large requests | 15 + 9 | 3; 8 | 130, 730 ms | 41 ms |
| Large requests, scattered ids | 15 + 9 | 6; 19 | 166, 668 ms | 74 ms |
| Collectors | 15 + 24 | 5; 14 | 154 ms, 27 s | 292 ms |

The goal of only one late window for each fault is **missed**. The collectors' last seven came from a load generator whose host starved it, and one query failed. Their worst before that was 716 ms.

The `next` plans last 150 s, with a zone cut off for 30 s. With scattered ids, every request waits for the slowest store.

| Plan | Stores + routers | Points a second | 10 s p99 before the cut | At the cut | Late windows of 13 | Longest wait |
|---|---|--:|--:|--:|--:|--:|
| `next`, `157ca64` | 120 + 75 | 25 million | 126 to 150 ms | **1.6 s** | 2 | 2.6 s |
| `next-scattered`, `ebe21ea` | 120 + 75 | 16.7 million | **Over 310 ms** | **1.5 s** | **13** | 5.1 s |
| `next-large`, scattered, `42d5578` | 30 + 18, of four cores | 16.7 million | 128 to 231 ms | **1.7 s** | **5** | 1.9 s |

**A shorter cut is worse.** With `next` at `ffe45d9`, [three returns after 15 s](return-after-a-short-cut.md) made writes wait up to 21, 3.5 and 5.3 s.

With `control.plan` as 1,000 processes on one, control's leader takes 18 to 21% of a core.

## Beside ClickHouse

```sh
npm install --ignore-scripts chdb@3.4.0
go run ./tools/peers -meters 600000 -interval 270ms -live -server-cpus 0-3
go run ./tools/peers -meters 1500000 -interval 675ms -live -server-cpus 0-3
```

Both get the same points, and every answer is checked. ClickHouse 26.7 runs as a library, at its fastest: binary inserts of 100,000 rows, one copy, no sync, and no check for repeats. Wattshed parses text and syncs three copies.
These are three alternating runs, at `9695d59`.

| | 600,000 meters: Wattshed | ClickHouse | 1.5 M: Wattshed | ClickHouse | Goal |
|---|--:|--:|--:|--:|---|
| Thousands of points a CPU-second, sealing included | 882 to 1,003 | 933 to 984 | 951 to 1,103 | 630 to 752 | Twice: **missed** |
| The fleet's load by 5 minutes, ms | 9 to 26 | 126 to 131 | 3 to 93 | 286 to 342 | Half |
| The same by a step that needs a scan, ms | 69 to 81 | 95 to 113 | 245 to 280 | 223 to 275 | Half: **missed** |
| The latest reading of every meter, ms | 310 to 361 | 719 to 949 | 787 to 985 | 1,300 to 2,453 | Half: **missed** in two pairs of six |

## A full cluster

`tools/depth/full.sh` generates history for 15 one-core stores, adds 20 ms to each bucket request, and checks every row. These are one to three runs of `ba9ba02` through HTTP.
[The journal](a-full-cluster.md#the-final-figures) adds the other interfaces, smaller fleets and 500 groups.

| Question | Meters | Seconds | Extrapolated to 40 M | Goal |
|---|--:|--:|--:|--:|
| A year's sum: the fleet's by hour; a region's by day | 20,000 | 0.25; 0.48 | 1; 2 s | 10 s |
| 2,000 scattered meters' year by day | 20,000 | 2.3 to 3.0 | Longer | 2 s: **missed** |
| `latest`; `silent`; `meters` | 4 M | 1.8; 0.32; 0.85 | 3 s on the stores, up to 18 with sending | 10 s, besides sending |
| `top` or `band` of a day: cold; hot | 200,000 | 0.53; 1.5 | 1.8; 5.1 min | 2; 6 min |
| The same in PromQL, before stores evaluated it | 200,000 | 3.0; 4.0 | 10; 13 min | **Missed** |
| Exporting a day's quarter-hours: cold; hot | 200,000 | 2.3; 4.0 to 5.2 | 8; 13 to 17 min | 10 min: **missed** hot |

Beside 64 bulk readers and 2.67 million points a second, one meter's p99 was 52 ms hot and 84 cold, and 500 meters' cold day 239. The goals are 100 hot and 500 cold.
Hot queries of many meters **missed** that, at up to 131 ms. Writes passed their gate. No data was going cold.

A deep check ran at 730 MB/s, a backup at 420 and a restore at 980.

## Importing

`tools/importcost/run.py --check` loads a CSV file into a new cluster and then into ClickHouse 26.7, and checks the cluster's totals against DuckDB's.
These are the ranges of three runs of `ffe45d9` on 3 CPUs of a busy machine, with files in memory. Processor time covers the command and all servers.

| 10 to 24 million rows | Wattshed, s | ClickHouse, s | Wattshed, million rows a CPU-second | ClickHouse |
|---|--:|--:|--:|--:|
| 300 meters, a year, by meter | 3.3 to 3.9 | 3.7 to 3.8 | 1.18 to 1.30 | 1.13 to 1.17 |
| 3,000 meters, 35 days, by time | 3.5 to 4.0 | 4.5 to 5.0 | 1.15 to 1.25 | 1.04 to 1.16 |
| 100,000 meters, a day, by time | **4.6 to 5.0** | 3.8 to 4.6 | 0.96 to 1.00 | 1.00 to 1.21 |
| A million meters, a day, hourly, by time | **16 to 19** | 10 to 12 | 0.66 to 0.77 | 0.82 to 0.90 |

**The goal of 2 million rows a CPU-second is missed,** and so is matching ClickHouse on large fleets.
In one earlier run of `tools/importcost/year.sh`, a year of 100,000 meters (3.5 billion rows) loaded in 271 s on 32 cores.

## Feeders

`tools/depth feeders` checked every row, through HTTP, the command and the Go client. One one-core store stood for one of 15, on a busy machine, built without the profile.
The writes were 267,000 points a second. [The journal](energy.md#the-last-figures) has the commands.

| Seconds, at `d69881a` | Idle | Beside writes | Goal |
|---|--:|--:|--:|
| A day of the store's 133 of a feeder's 2,000 meters | 0.02 to 0.10 | 0.05 to 0.12 | 0.3 |
| Their year by day | 1.1 to 1.2 | **3.0 to 3.1** | 2 |
| 20,000 feeders' sealed hour, extrapolated from 400,000 meters a store to 2.67 million | **19 to 23** | 21 to 35\* | 15; 40 |
| Silent meters by feeder, likewise | 3 | 3 to 9.5\* | 10 |

\* Three quiet runs of `2a735dc`. Bold figures **miss**. Labels for 40 million meters loaded in 217 s, against 600. In one run of `tools/peers`, load by feeder took 0.48 of ClickHouse's time, and sums **0.53**, against a half.

## Failover and repair

`tools/failover/table.sh` strikes three one-core stores in turn, while they seal and are 44 to 65% busy. Each figure is one run's longest write in ms, at `6bf6187`. The goal is 1,000, and misses are bold.
Collectors send twenty times as often as real ones, so they fall behind sooner.

| What happens to one store | Scattered ids, 3.2 M points/s | Collectors, 2.3 M |
|---|--:|--:|
| It is killed | 297, 367, 330 | 349, 296, 266 |
| It is paused | 625, 640, 684 | 646, 570, 593 |
| Its syncs take 0.3 s | 737, 672, 739 | **1,890**, 653, 607 |
| No node can call it | 196, 224, 711 | 221, 85, 227 |
| Its zone is cut off | 820, 802, **1,105** | 700, 760, 683 |
| Its link is too slow | **1,070**, 964, 900 | **2,368, 1,120, 1,093** |
| Other programs take its core | 962\* | **11,536, 3,955, 7,903** |
| It returns empty | 247\* | **6,052**†, 119, **1,587**† |
| A new store replaces it | **1,477**\* | 175, 160, 168 |

\* Two more runs timed out with no report. † The previous fault's backlog remained.

Four repairs ran at 100 to 208 MB/s, and four on busier stores **missed** the goal of 100. An idle group [is copied](repair-speed.md) at 457 to 487.

After all nodes were dead for 10 s, collectors got answers within 1.5 s of the restart, but were still behind 30 s later. With scattered ids, on stores already overloaded, **writes waited 94 s and 113 queries failed.**
[The journal](missed-faults.md#the-whole-table) has details.

## Backup and restore

`tools/restore.sh` backs a cluster up under peak load, restores it on more stores, and audits 1% of the meters. Each row is one run.

| `METERS` | Backup | Worst write p99 | Serving after restore |
|---|--:|--:|--:|
| 4 million, on 3 busy CPUs, `ffe45d9` | 43 s | 107 ms | 24 s |
| 40 million, on 8 cores, the much older `5404104` | 35 s | 115 ms | 36 s |

Both held only 75 s of unsealed points. A restore applies those first, so a full open window takes minutes.
