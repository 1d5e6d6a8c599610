# Believing a clock slowly

Cluster time no longer follows a large jump after an hour: see [wrong-clocks.md](wrong-clocks.md).

## The problem

Cluster time was the highest time that a majority of control's clocks had reached, and it never fell. Two clocks that were a day ahead for 6 s made
every write `too_old` for a day. Ages followed at no more than twice real speed, so a cluster formed a day behind sent nothing cold for a day.

Apart from that, a stamp between the horizon (4 s ahead) and `--max-future` (10 s) could be neither placed nor refused. It drew a 503, and stock clients then
repeat the whole batch and overflow their buffers.

## Telling a jump from an absence

To a new control leader, ten minutes without control look just like a jump of ten minutes. But the first must be followed at once, since a renewed horizon ends the pledges.

| Option | Outcome |
|---|---|
| Wait 8 s after every gap | Not built. Every return of control would refuse writes for 8 s |
| Let all nodes' wall clocks vote | Not built. One bad time server moves them all |
| **Each node counts cluster time on by its monotonic clock, and reports that** | Kept. It costs one number in a report. With it removed, `TestAJumpOfMostClocksCostsNoWriteAndAgesNothing` fails |

When every node has restarted there is no witness. We could follow the clocks at once then, but a machine that boots with a wrong clock is the most likely jump of all. So
after a stop of over 10 s routers are ready 8 s later, and ages lag for an hour. Status calls that `time_lags`, health stays ok, and `wattshed accept-clocks` ends it.

## What may fall

Only the horizon and the floors must never fall. Letting ages fall with the clocks heals a cluster that was formed a day ahead, provided that no floor has risen, so a group
closes nothing before its first point. The horizon rises by at least a millisecond at each pulse, which orders two clocks and shows that control is alive while the horizon is far ahead.

We also considered holding each floor a late window behind the group's newest stamp during a jump. Floors follow cluster time, which does not follow the jump, so that would protect nothing
more, and would keep an idle group from going cold.

## A fast meter

| Option | Outcome |
|---|---|
| Hold the line until the horizon reaches it | It fits a request's 3.5 s only up to about 6 s ahead, and makes the other lines of its batch wait |
| Refuse whatever lies past the horizon, whatever `--max-future` says | A setting would be ignored in silence |
| **A default of 3 s, and a horizon that covers any `--max-future` that is set** | Kept. No stamp draws a 503, and with the default lead none waits. A longer limit delays scheme changes, which loses nothing |

Each request with such a line asks control to confirm the present. A node's rounds of asking are spaced by the size of the cluster, up to 100 ms apart, or one fast meter behind each of 60 routers would keep the leader busy.

## What it gives up

- A jump ahead on half of the nodes that lasts over 8 s delays scheme changes, evacuations included, until the time that it showed.
- If all nodes restart *and* the clocks are behind, cluster time lags by the length of the stop, and live points further ahead than `--max-future` of it are refused until the clocks are mended.
