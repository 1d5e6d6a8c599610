# Limited tokens

A retailer's token must show its own meters, for the time in which they are its own, through 20 routes and SQL.

## Where the limit is applied

The guard puts it into the request's context, and `Reader.Run` confines every plan by that. A route is closed to a limited token unless `api/access.go` names it. Only the listings of labels, exchanges and edits, and the writes, build no plan and keep the limit themselves.

A plain filter was the first guess, and is not enough. These are the ways in which `label=retailer:R1`, given by hand, shows another's time:

| Read | What showed | Now |
|---|---|---|
| `latest`, `meters`, `silent` | They take the labels at the range's end, so a meter that has just been won gave its last reading under the old retailer | The store checks the newest row against the meter's own time, and if it is outside, reads that meter again |
| `voltage` | The whole range was judged | Only own windows count. The last own labels are tested, or a filter would tell where a customer went |
| PromQL with a named label | It takes all rows of a meter that passes once | Rows outside own time are dropped first |
| A plain selector in PromQL | Its sample vanished at the very time of the next retailer's first reading | The same |
| `breaks` | A step across the switch has the other's reading as `before` | Both readings must be own |
| Doubts and losses | Their bounds are others' ids and times | They are cut to the prefix, or widened to all that was asked |
| `explain` | It counts scanned rows before the filter | 403 |

For the newest row, two simpler ways were rejected. To drop a foreign row loses a meter whose clock runs ahead into its next retailer's time. To have the router ask again costs a call for each meter of a mass switch.

Energy in own time at first depended on the readings just outside it, so that the retailers' shares added up to the register. [That gave those readings away](bugs/energy-gave-away-the-next-retailers-reading.md).

The seeded test found two bugs in the first version. A page of newest rows could end within a meter, and the second reading then missed the time between two pages (1 seed in 400), so such pages now keep meters whole.
A feed whose prefix lay outside the token's had no view, and panicked. A third was found by reading: PromQL's pooled sums have steps with an origin, which a sum over tested meters cannot have.

## What it costs

`BenchmarkLimitedTokens` has 100,000 meters, of which one in 50 has changed its retailer. It asks ten questions with each of three limits, in turn with the same filter by hand, on four cores.

| Version | A limited token's time, over that by hand |
|---|---|
| The first; one run | 0.86 to 1.05, but for 1.20 in one `voltage` of only two samples, and **1.31 and 1.50** for PromQL's `max(max_over_time(…))` |
| Now; three runs of 15 samples | 0.85 to 1.09, and 0.93 to 1.00 for that expression |

PromQL kept that expression from the stores, to take it from the totals that files keep. Those cannot serve a limit by label, so the router then got a row for each meter. The choice now knows of the limit.

## Where the limit is kept

New fields in the view's tokens would be dropped by a program that does not know them, leaving a full token. So the limit is spelled inside the scope, as `read?prefix=north%2F`. An older program sees a scope that allows nothing, and this one refuses a limit that it cannot parse.

## The access log

A line is written before its read, and a read that cannot be logged gets a 503. A log that may have gaps proves nothing about who has not read. The file is opened for each line, which makes rotation need no signal.
