# What a read may take, and what it must say

## PromQL over summaries

A cold bucket became one sample, its mean, whatever the expression. So `voltage < 207` missed a dip to 150 V, with no word.

| Option | Why not, or why |
|---|---|
| Warn whenever the range is old | An alert ignores warnings, and would still miss the dip |
| Refuse by the range's age | It refuses `[1y]` on a cluster with no cold data, and an instant query whose lookback only touches it |
| Give `<` the minimum and `>` the maximum | Right for one comparison, and false for `voltage < 207 and load > 5` |
| **Decide from the expression what each selector needs, and from the rows whether an evaluation meets a summary** | Chosen |

Means pass through whatever commutes with taking a mean: sums, averages and scaling. A summary that a later point hides from every evaluation counts for nothing, and neither does a window's edge in an empty bucket.

The dashboard's least step was a minute, and one panel had a window as long as the range, so both cut buckets. The least step is now 5 minutes, that panel takes the highest of its steps, and a plain
selector serves for zooming in.

## What Prometheus's engine does not bound

It counts the samples that it holds, and looks at its deadline between two series. It also allocates by the steps of a subquery, makes room for 5,000 samples in each series that it creates, and runs one
series' windows without a pause. Each of those now has a limit that is checked before it runs, as do the parser's depth, patterns and labels that double.

My first limits counted only the series that were loaded. A later test then ended a router with `count_values("a", vector(time()))[900s:1ms]`, which loads none and makes 900,000.

## Forms

A form is granted its memory by its declared length, before it is read. It must leave as much free as it takes, so the largest cannot shut out middling ones. A refused form is still read to its
end and dropped, because a client that is sending would otherwise see only a broken connection.

`go test ./test/scenarios -v -run Greedy -greed 10` kills any process that passes 1.5 GiB. `af08deb` fails each of its cases.

| Most memory held, MiB | Router | A store |
|---|--:|--:|
| 300 forms of 199,000 meters; 100 clients on a meter of 780,000 points | 373 | 90 |
| 3,000 such forms; a meter of 7.8 million points | 419 | 287 |

## Small and large queries

Putting pages in the store's scheduler protected writes, and nothing else. Each row has 1,000,000 meters at 197,000 points/s, all servers on 2 CPUs, 10 ordinary queries a second, and 100 clients that
ask one large query again and again for 22 s. They are single runs on a busy machine.

| Flood | Change | Writes, worst p99 of 10 s | One meter, p50 / p99 ms | Large ones answered |
|---|---|--:|--:|--:|
| The fleet's sum by 7 s | Pages in the scheduler | 101 ms | 1,693 / 18,048 | 0 |
| | Two pools of memory, and turns for large pages | 84 | 45 / 2,941 | 0 |
| | Large pages are due later than small ones | 89 | 9 / 1,204 | 0 |
| | A query that spans partitions is large from the start | 90 | 6 / 40 | 0 |
| | The open window as frames | 84 | 5 / 40 | 119 |
| A region's readings as JSON | Pages in the scheduler | **394** | 15 / 1,907 | 238 |
| | Two pools, and the router writes large answers in a scheduler | 98 | 4 / 53 | 140 |

I expected the two pools to be enough. But each refused query came back and probed six groups as a small one, and those probes alone filled the cores. In the last row the flood gets half as many
bytes, since the scheduler keeps a part of the machine idle for writes.

A store that is full refuses at once, and each query used to retry by itself. On one-core machines that doubled the store's messages. A router now spaces all its calls to such a group:
500 queries a second against a store that refuses everything make under 40 calls in 10 s.

## One query's cost

With a full window and the benchmark's mix at 500 a second (400,000 meters every 1.5 s, a late window of 90 s, 2 busy CPUs), a query cost 2.2 ms at `8ab9ac7`. The router took 0.3 of that, the page
around the scan 0.25, calls and the leader's confirmation about 0.3, and finding meters in the open window's runs 1.15. The goal of 0.5 ms is missed. On an idle cluster four fifths of a short read is wake-ups and the kernel.
