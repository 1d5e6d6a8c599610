# What the fixes since `c330190e` cost

## Speed

These are rows of `tools/traffic.sh`, on an idle machine with 32 CPUs. Each commit ran three times, in turn with `c330190e`. Every audit was clean.

| Row | Servers' CPUs | Commit | Thousands of points a CPU-second: `c330190e` | The commit | Worst 10 s p99, ms: `c330190e` | The commit |
|---|--:|---|--:|--:|--:|--:|
| `backlog` | 8 | `31b4ce5c` | 877, 935, 981 | 911, 975, 976 | 94, 63, 63 | 104, 75, 62 |
| `kill`, 40 million meters | 16 | `21faddfd` | 1,243, 1,557, 1,461 | 1,414, 1,322, 1,383 | 183, 129, 213 | 150, **393**, 234 |
| `backlog`, beside `cold` | 8 | `388eba79` | 934, 1,033, 1,028 | 988, 1,024, 1,001 | 61, 62, 60 | 65, 64, 67 |
| `cold`, beside `backlog` | 8 | `388eba79` | 523, 538, 570 | 488, 521, 530 | 70, 66, 71 | 66, 68, 65 |
| `kill`, with a backlog and an added field | 16 | `1b59280e` | 1,194, 1,518, 1,517 | 1,447, 1,356, 1,390 | 559, 386, 365 | 178, 484, 364 |
| `backlog`, beside `cold` | 8 | `4e18f4c0` | 913, 969, 977 | 961, 919, 982 | 82, 66, 59 | 72, 62, 64 |
| `cold`, beside `backlog` | 8 | `4e18f4c0` | 514, 488, 538 | 488, 481, 514 | 68, 69, 67 | 67, 74, 65 |
| `kill`, with a backlog and an added field | 16 | `92b87c6e` | 1,188, 1,425, 1,428 | 1,435, 1,366, 1,268 | Not kept | All under 250 |
| `kill`, with a backlog and an added field | 16 | `61478db5` | 1,274, 1,455, 1,417 | 1,453, 1,454, 1,518 | 154, 341, 677 | **1,793**, 329, 458 |

`cold` gets 1 to 7% fewer points a CPU-second in each pair. The likely cause is that seals, merges and handovers now hash their inputs; that was not timed alone.
The other ranges of throughput overlap. One run of `kill` missed the gate of 250 ms. Its CPUs waited 1.9 s for the host, against 0.1 to 0.6 s in the other five, which may or may not explain it.

The second `kill` is the main job: 40 million meters, a heatwave and a killed store, with `--backlog 2m --backlog-at 35s --audit-share 0.001`, and `settings --add-fields` at 40 s. No meter sent the new field.
Its median is 8% below the release's, and five of its six runs missed the gate. `4e18f4c0` ties pages to their files and salts cold checksums, which added no cost that these rows can show.
At `61478db5`, the last commit that changed a point's path, the main job's throughput is within the release's range or above it. All three runs missed the gate, as two of the release's did. The cause of the one wait of 1.8 s is not known, and the host took no CPU in that run.
No row has registers or CSV files, so the fixes to those are not timed.

## Waits

In each row, two histories leave every node that can be reached in the same state. Going on is right in the first, and destroys data in the second. So no rule can do without the wait.

| What waits | The harmless history | The one that looks the same |
|---|---|---|
| `orders_in_doubt`: going cold and expiry | The silent nodes know no more than the recovered control | They committed a longer retention. Summarizing and expiring cannot be undone |
| The same: imports, replaces and deletes | The same | They committed a delete. A new edit would take its number, and an import would refill its range. Summaries keep no numbers, so the delete could not be carried out afterwards |
| The same: new fields | The same | They added another field. The new one would take its place, and serve its values |
| The same: a final refusal by the settings | The same | They added that line's field or measurement, or raised `--max-age`. A collector would drop the line |
| `bucket_rival`: deleting older objects | The cluster has moved | A drill runs on copies of its disks while it is stopped. Even an object that has expired for the drill may be needed, since the original may have lengthened its retention after the copy |
| `time_lags`, once power cuts of all machines add up to half the late window | Each lasted as long as the clocks say | Each was brief, and came with a step of the clocks. Following them all would expire any amount of history early |
| A delete with no `--to`, after all machines were off for over 10 s | The same | The clocks came back ahead. The delete would refuse the meter's readings until that time |
| `future`, after such a stop, if the clocks then go back by half the late window | They came back fast, and were mended | They came back right, and are now slow. Every live point would be refused for good |
| `future`, after such a stop, while most of a router's meters are ahead and have not yet borne the clocks out | Those meters are fast | The nodes came back slow. Every live point would be refused for good |

The first four end by themselves when the nodes return, and the last four with `accept-clocks`. Writes of good lines, reads and scheme changes go on through all of them.

Three shorter waits were considered, and none is safe:

- Not waiting for silent stores, once most of control has been heard. An order is acknowledged when only the leader has applied it, and the leader's disk may be the old one.
- Not waiting for a node that was down in the recovered view. It may have come up after that view.
- Taking the bucket's word that no retention was lengthened. Manifests come minutes after an order.
