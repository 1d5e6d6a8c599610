# PromQL on the stores, with the labels

An operator could not alert on a feeder. A grouped sum of 200,000 meters was refused, and most questions about a fleet cost more than in VictoriaMetrics. Profiles showed why: stores decoded each point
and coded it again, and the router decoded it once more for an engine that makes an object of every series.

## Which labels a series has

| Option | Why, or why not |
|---|---|
| All of its meter's | Every answer would change, and each series would take up to eight more texts |
| Those at the end of the range | A month's chart would put a switched meter's past on its new feeder |
| **Those that the expression names, as of each sample** | An expression that names none is unchanged, and all its selectors have the same labels, so they join |

Prometheus keeps a series current for five minutes, so a switched meter would count on both feeders. A plain selector therefore takes the meter's last sample first, and tests its labels afterwards.
Filtering rows on the stores would get that wrong, since the later sample that ends the old series is the very one that fails the test.

## Where it is evaluated

| Option | Why, or why not |
|---|---|
| Prometheus's engine on each store | It would know every function. But it cannot run in the simulator, and it was half of a chart's cost on the router |
| More cells of summaries | They give no deviation, no last value by label and no threshold, and a cell for each meter still goes to the router |
| **One reduction, `plan.Windows`** | A window function, arithmetic and an aggregate cover nearly all questions about a fleet. Ten functions are written a second time, so a seeded test holds random expressions against Prometheus's engine, three ways |

Whatever a store refuses is evaluated from the points, as before. That is cold time, an overflow, or a meter with too many points. `rate` and its kin, and operations between two selectors, also go that way,
in batches of meters whose results are now folded by group.

## What each step gained

The figures are processor time on a busy shared machine, with 100,000 meters unless it says otherwise. They are single runs, and vary by a third.

| Step | Query | Before | After |
|---|---|--:|--:|
| The open window gives integers, and its early blocks join the one merge (`7411d21b`) | A threshold, per million points | 68 ms | 57 ms |
| A scan tests ids before it decodes (`7411d21b`) | A pattern; 15 minutes before, and 10 after | 351 ms | 26 ms |
| The ids that pass are listed first, by a search for newest rows (`37e3be61`) | A pattern, over 40 minutes | 68 ms | 23 ms |
| A meter that moved sends partial windows, and not points (`c3213115`) | A threshold across a split of the whole fleet | 1,228 ms | 474 ms |
| A merge keeps a queue, and not a heap (`2a295321`) | The share of comparing ids in a scan of 40 minutes | 10% | 2% |
| A flat table of cells, searched for 32 names at once (`2333deba`) | Load by 80,000 scattered transformers, of 4 million meters | 7.7 s | 4.3 s |
| Forks read ahead (`2333deba`) | The same: cores busy, of three | 1.4 | 2.7 |

The last row explains an old puzzle. A stream that was forked by ids fetched one page, and then waited until the merge came to it, after all earlier ids. So forks had only ever helped by that page.

## Wrong guesses

- **That few meters lie in two groups.** The first design, `e271985d`, sent such a meter's points to the router. But after the first split of a new cluster, that is every meter, and it cost twice as much as VictoriaMetrics.
  Coding the points as steps (`7411d21b`) was not enough.
- **That the search for newest rows would be cheap as it was.** With a test of ids it cost 54 ms, since each roster now and then names a meter to look up, and the look-up then passed 2,048 more.
- **That fewer forks would show.** Each stream of a report sends all its cells, so one with many forks only to fill its store's cores. Together with a smaller cell, that gave 1.58 and 1.70 s against 1.37 and 1.80, which is no
  difference on this machine. It stays, since it bounds the cells that a router must add.

## Beside VictoriaMetrics

`tools/peers/promql` gave both 100,000 meters for 40 minutes, and every answer agreed. The peer is 1.151, with `-influxSkipMeasurement -disablePerDayIndex -search.disableCache` and its limits raised.
Each had the same three cores in turn, on a busy machine, with no writes running. These are milliseconds of processor time, the median of three rounds. The goal is a ratio of 0.5.

| Query | `e01ba4ba` | `4879fc77` | VictoriaMetrics | Ratio |
|---|--:|--:|--:|--:|
| One meter | 0.8 | 0.8 | 0.4 | 2: **missed** |
| 8 meters | 3.6 | 3.2 | 0.6 | 5.7: **missed** |
| 500 meters | 53 | 36 | 16 | 2.2: **missed** |
| The last point of all | 304 | 243 | 1,729 | 0.14 |
| The fleet's mean by 5 minutes | 40 | 38 | 2,436 | 0.02 |
| A threshold | 866 | 465, and up to 531 | 1,258 | 0.37 |
| The top ten | 936 | 497 | 1,245 | 0.40 |
| The mean of means | 1,390 | 566 | 1,087 | 0.52: **missed** |
| The greatest deviation | 4,252 | 661 | 1,041 | 0.63: **missed** |
| A feeder, by prefix | 20 | 5.3 | 8.3 | 0.64: **missed** |
| A pattern | 1,361 | 31 | 9.3 | 3.3: **missed** |
| The median now | 265 | 98 | 1,088 | 0.09 |

With `-meters 4000000 -scattered`, the load of 80,000 transformers took 1.35, 1.42 and 1.45 s on three cores, and the goal is 1.5. Those runs alternated with a build from before `2333deba`, which took 4.5 to 5.2 s.
Five earlier runs of nearly the same code took 1.37 to 1.80 s, and four of them **missed**. So the goal is met only narrowly. The median of the 4 million took 1.2 s.

What stands in the way of the rows that miss:

- **500 scattered meters** read a page in each of nine young blocks and five runs, and the system call and checksum are two fifths of that. Smaller pages, or a cache of them, would help.
- **A pattern** is tested on every id of the open window and of the newest block, at 30 ns or so. VictoriaMetrics is likely to find the ids in its cache of matchers. Such a cache for each file would do the same here.
- **Scans of the fleet** spend 300 to 500 ns on each meter in each of those files, and no one function has a tenth of it. Older time, whose blocks are merged, has fewer files.
- **Small queries** are a call to each group and its round to a majority. System calls are a fifth of the time, and nothing else stands out.

The least that load by transformer could cost is about 150 ns a meter: its newest row, its labels and one wait for memory. It costs about 1,000, in equal thirds for the scan, for the labels and the window, and for the cells on
both sides. Dense numbers for a label's values, kept with its cached chunks, would remove the hashing on the stores.
