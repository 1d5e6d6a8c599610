# What the fixes since `c330190e` cost in speed

These are rows of `tools/traffic.sh`, on an idle machine with 32 CPUs. Each commit ran three times, in turn with `c330190e`. Every audit was clean.

| Row | Servers' CPUs | Commit | Thousands of points a CPU-second: `c330190e` | The commit | Worst 10 s p99, ms: `c330190e` | The commit |
|---|--:|---|--:|--:|--:|--:|
| `backlog` | 8 | `31b4ce5c` | 877, 935, 981 | 911, 975, 976 | 94, 63, 63 | 104, 75, 62 |
| `kill`, 40 million meters | 16 | `21faddfd` | 1,243, 1,557, 1,461 | 1,414, 1,322, 1,383 | 183, 129, 213 | 150, **393**, 234 |
| `backlog`, beside `cold` | 8 | `388eba79` | 934, 1,033, 1,028 | 988, 1,024, 1,001 | 61, 62, 60 | 65, 64, 67 |
| `cold`, beside `backlog` | 8 | `388eba79` | 523, 538, 570 | 488, 521, 530 | 70, 66, 71 | 66, 68, 65 |

`cold` gets 3 to 7% fewer points a CPU-second in each pair. The likely cause is that seals, merges and handovers now hash their inputs; that was not timed alone.
The other ranges of throughput overlap. One run of `kill` missed the gate of 250 ms. Its CPUs waited 1.9 s for the host, against 0.1 to 0.6 s in the other five, which may or may not explain it.
