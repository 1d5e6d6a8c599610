# Is any kind of traffic worse off than in the last release?

Each row is one of `tools/traffic.sh`, at `d5497f8` and after [the write path's budget](write-budget.md) was made. Figures are thousands of points a CPU-second, over whole runs, so they include the cost of new meters.
Every audit, of a sample, was clean. No row shows a cliff that is new, and most gain only a tenth or a fifth.

## The fleet, and collectors

Three alternating runs of each on 32 cores that ran nothing else, with `peak` beside the collectors' rows on one disk. The new code is `b99d6ce`.

```sh
SERVERS=0-2 GENERATOR=4-6 tools/traffic.sh peak -- --scattered=false --queries 500 --heat-at 40s --heat-for 60s
SERVERS=10-31 GENERATOR=7-9 tools/traffic.sh collectors collectors-mixed -- --duration 50s --warmup 15s --heat-at 20s --heat-for 30s
```

| Row | Before | After | Worst p99 of 10 s before, ms | After |
|---|--:|--:|--:|--:|
| 40 M meters on three cores | 1,255, 1,280, 1,154 | 1,608, 1,549, 1,384 | 1,153, 1,114, 4,105 | 103, **365, 430** |
| `collectors` | 383, 420, 381 | 551, 518, 467 | 204, 106, 108 | 153, 155, 190 |
| `collectors-mixed` | 326, 318, 291 | 428, 401, 370 | 231, 237, 142 | 200, 179, 193 |

Three cores took the heatwave's 4 M points/s and 500 queries a second with 1.9 to 2.8 of them busy, in 10.4 to 10.6 GiB. Before, they were full, in 12.6 to 13.0 GiB. **That is not the 30-minute number:** 100 s are too short to seal,
memory was not capped, and two of the three runs missed the gate, once soon after the new meters and once as the heatwave began. Sealing and merging should add about 0.4 cores.

With scattered ids on four cores for 42 s, in which every meter is new, `5990ae7` gave 1,279, 1,320 and 1,221, with worst windows of 153, 93 and 128 ms. The release gave 1,092 twice, with 494 and 123 ms, and once ran out of time.

## Eight clusters side by side

Three alternating runs, with three CPUs for each cluster and one for its generator. The new code is `92ca87e`. Most rows had 1.8 M meters every 3 s, for 27 s. The eight shared one disk, and the host was busier in the new code's last two runs,
so waits of over a second came on both sides and say nothing.

| Row | Before | After |
|---|--:|--:|
| `regional` | 793, 809, 838 | 1,036, 914, 942 |
| `scattered` | 817, 764, 806 | 1,046, 886, 839 |
| `shuffled` | 700, 643, 674 | 779, 783, 722 |
| `ids-10` | 750, 800, 822 | 1,018, 898, 918 |
| `ids-96` | 557, 540, 568 | 759, 633, 587 |
| `gzip` | 661, 604, 634 | 701, 682, 654 |
| `batch-1` | 13, 11, 12 | 12, 13, 13 |
| `batch-100` | 510, 455, 495 | 656, 514, 460 |
| `batch-20000` | 739, 793, 821 | 1,032, 904, 925 |
| `connections` | 727, 698, 722 | 928, 790, 739 |
| `jitter` | 831, 776, 794 | 928, 922, 851 |
| `decimals` | 492, 567, 580 | 676, 590, 608 |
| `replays` | 803, 737, 770 | 901, 892, 827 |
| `secure` | 704, 691, 717 | 923, 784, 744 |
| `reads`, with 2,000 queries a second | 335, 329, 338 | 361, 334, 339 |
| `sealing` | 550, 545, 561 | 734, 631, 622 |
| `cold` | 465, 459, 474 | 555, 473, 487 |
| `all-new`, on two CPUs | 590, 564, 587 | 600, 602, 569 |
| `overload`, on two | 1,346, 1,221, 1,289 | 1,769, 1,543, 1,374 |
| `saturate`, on two | 1,000, 862, 981 | 1,209, 935, 956 |

`saturate` is the one row whose median fell, by 3%. It has three reports of each meter. `storm` did not fit into the time, and `half` and `collectors-60` were not run.

`batch-100` fell seconds behind on both sides. I blamed the router for counting a request's wait for its round as the sender's rest (`cddd59e`). That was wrong:
with four CPUs for the generator, the row keeps up at a p99 of 35 ms. The change lowered its figure from between 633 and 661 to between 510 and 565, and raised no closed loop's rate.

## The other rows

One run each on a busy machine, with both programs on the same four CPUs at the same time, at 0.3 to 0.7 M points/s and with time sped up.

| Row | Before | After | Worst p99 before, ms | After |
|---|--:|--:|--:|--:|
| `resend` | 405 | 416 | 451 | 250 |
| `backlog` | 706 | 726 | 169 | 176 |
| `kill` | 833 | 913 | 387 | 351 |
| `reshape` | 692 | 796 | 119 | 135 |
| `twice` | 682 | 738 | 120 | 99 |
| `collectors-secure`, on 8 nodes | 289 | 307 | 110 | 101 |
| `collapse` | 619 | 681 | 211 | 245 |
| `collapse-moving` | 529 | 576 | 252 | 328 |
| `fields-64` | Refused | 727 | | 122 |

In the same way, at 0.4 M points/s with sealing, `ace122f` gave 405, 353 and 343, and the new code 675, 583 and 554.

## Against ClickHouse

Two single pairs of `tools/peers -meters 600000 -interval 270ms -live`, on three CPUs of a busy machine, with sealing included. Just after routers began to make the sheets, Wattshed gave 983 and ClickHouse 1,010. At `4d93070` they gave 874 and 750.
So the ratio is 0.97 and 1.17, and **the goal of 2 is missed**. While writing it was 1.13 and 1.34. On idle cores ClickHouse gave 712 to 889 in six runs, but ours were cut off by too short a time limit.

## Why waits had risen

[An earlier table](words.md#in-a-cluster) had the worst p99 rise from 74 ms to 106 for large requests, and from 39 to 164 for mixed collectors. Two deliberate changes lie between those commits, and would explain most of that, though we did not undo them to see.
Large calls now wait for their phase of the beat, up to 40 ms, and collectors get every second beat, up to 40 ms more. In the runs above, collectors' median rose from 39 or 40 ms to between 63 and 67, and their p99 from 94 to 99 to between 122 and 169.
For mixed lines the p99 was 120 to 195 before and 173 to 184 now.

The longer step stays. It saves 15% of the processor time, and a collector that flushes once a second does not notice it.

## The finished code

Three alternating runs of `d5497f8` and `9695d59`, on 32 cores that ran nothing else. Every audit, of a sample, was clean. The host withheld 55 s of processor time in the old code's first run, and 2 to 16 s in the others.

The collectors' rows ran for 45 s on 22 CPUs, with the trials against ClickHouse on seven others and the same disk. `collectors-60` ran alone for 35 s, with its 76 nodes on those 22 CPUs.
The other rows ran in nine clusters at once. Most had two CPUs, and 1.2 M meters every 3 s for 24 s. `sealing` had three CPUs and a late window of 20 s, and `all-new` three CPUs.

| Row | Before | After | Worst p99 of 10 s before, ms | After |
|---|--:|--:|--:|--:|
| `collectors` | 391, 364, 406 | 511, 517, 552 | 200, 109, 103 | 136, 129, 128 |
| `collectors-mixed` | 321, 302, 353 | 409, 411, 416 | 205, 175, 94 | 144, 132, 123 |
| `collectors-60` | 360, 410, 443 | 448, 463, 455 | 211, 119, 122 | 134, 141, 145 |
| `regional` | 778, 833, 875 | 816, 926, 894 | 106, 99, 97 | 110, 99, 77 |
| `scattered` | 744, 746, 839 | 753, 915, 831 | 120, 119, 89 | 88, 85, 94 |
| `shuffled` | 610, 632, 728 | 660, 750, 730 | 88, 91, 80 | 126, 122, 102 |
| `ids-96` | 552, 550, 609 | 570, 677, 634 | 96, 86, 86 | 77, 85, 84 |
| `jitter` | 728, 750, 811 | 780, 885, 839 | 95, 111, 69 | 79, 105, 82 |
| `decimals` | 572, 616, 677 | 570, 671, 629 | 133, 125, 110 | 103, 99, 130 |
| `replays` | 687, 740, 788 | 756, 827, 823 | 106, 73, 80 | 96, 75, 118 |
| `gzip` | 589, 602, 666 | 591, 691, 650 | 94, 96, 87 | 94, 89, 95 |
| `secure` | Not run | 682, 777, 747 | | 77, 67, 72 |
| `fields-64` | Not run | 757, 877, 854 | | 93, 102, 120 |
| `sealing` | 418, 433, 484 | 447, 545, 502 | 116, 109, 96 | 101, 81, 85 |
| `all-new` | 514, 544, 572 | 536, 656, 585 | **538, 710**, 201 | **960**, 229, **339** |
| `saturate`, with 6 M meters | 938, 1,059, 1,178 | 1,045, 1,340, 1,074 | | |

No row's median fell. Collectors gain a third, and their median wait has risen from 40 ms to 65. The small clusters gain 1 to 16%, which is mostly within the spread of the runs: at 0.4 M points a second, much of their cost does not depend on the points.
`fields-64` is `scattered` in a cluster of 64 fields, and costs the same. `all-new` misses the gate in two runs of three on both sides, and its median wait is worse than it was: 87 to 114 ms, from 52 to 68.

`ace122f` gave 91, 86 and 88 for `collectors`, and 246, 250 and 266 for `sealing`, where it fell seconds behind. So the finished code is about six times and twice as efficient as that.

`tools/querycost.sh` ran among those nine, with 30,000 meters, 300 uncached queries a second and three CPUs. A query cost 2.55, 2.45 and 2.27 ms before, and 2.14, 1.82 and 2.05 after. The script called every run with no queries failed,
since the bench has a gate that wants some. It now overlooks that gate.

### ClickHouse at two sizes

The usual trial runs time 55 times as fast, writes for 11 s, and then waits half a minute for the seal. With only 30,000 meters in place of 600,000, it still cost Wattshed 10 to 15 CPU-seconds on a busy machine, where the full trial costs about 26.
So we added a second size, with the same rate of points for 2.5 times as long. We chose it before seeing any result, as the largest that fitted the time, and the manual gives both.

| Meters | Thousand points a CPU-second | Wattshed | ClickHouse | Ratio |
|---|---|--:|--:|--:|
| 600,000 | While writing | 1,152, 1,210, 1,334 | 953, 964, 993 | 1.21 to 1.34 |
| | Settled | 882, 909, 1,003 | 933, 950, 984 | 0.95 to 1.02 |
| 1.5 M | While writing | 1,300, 1,165, 1,418 | 687, 731, 826 | 1.59 to 1.89 |
| | Settled | 975, 951, 1,103 | 630, 654, 752 | 1.45 to 1.55 |

We had expected Wattshed to gain from the longer trial. It gained a twelfth, and most of the change is ClickHouse's loss, probably from merging more parts. **The goal of 2 is missed at both sizes.**
Size works the other way for a sum that scans: it takes 0.65 to 0.81 of ClickHouse's time in the small trial, and 0.89 to 1.26 in the large.
