# Wrong clocks destroy nothing

## The problem

Cluster time followed any jump that half of the nodes had shown for an hour (see [clocks.md](clocks.md)). One bad time server moves all nodes at once. With short retentions and all
clocks 3 hours ahead for 45 s, a read afterwards said complete with 0 of 3,900 points. The floors had risen too, so live points were `too_old` after the clocks were mended.
A long jump back was believed as well, and refused live points as `future`.

## Why nothing can catch up with a long stop

To nodes that have all just started, a week without power and a clock that is a week fast are the same. A floor never falls, and only time below the floor goes cold.
So whatever the floor gains on the clocks' word is owed back to live points if the clocks were wrong, and it can be paid only out of the late window.

| Option | Outcome |
|---|---|
| Catch up with any jump at a bounded speed, such as an eighth faster | Not built. It bounds what expires, but not what is refused: after a wrong day the floor is 3 hours ahead, and the late window is 15 minutes. `STEP_BY_STEP` in `model/clocks.pml` shows the failure |
| The same for expiry alone, with the floor held back | Not built. Data cannot go cold past the floor, so the command is still needed, and a clock alone would still delete |
| Believe a stop, and no jump that running nodes have seen | Not built. A machine that boots with a wrong clock is the likeliest jump of all. `STOP_BELIEVED` in the model fails |
| Take the stamps of arriving points as a second witness | Not built. Collectors stamp points, and use the same time server |
| Let a floor fall over time that has no points | Not built. It has points as soon as one sender shares the wrong time |
| **Follow a lasting jump only if all of it is within half the late window. Leave any other to `accept-clocks`** | Kept. It needs no new state. The same script now reads 3,900 of 3,900 points, and stores the live write |

The limit is on the whole difference, and not on each step, so restarts and new leaders cannot add up corrections. It is also at most a quarter of the wait, which matters once the late window is days.
It is at least 10 s, or clusters with a window of seconds would never make up for a restart. With such a window a jump of 10 s can refuse live points while it lasts.

**The price.** After a stop of all nodes of over 7.5 minutes, or several that add up to that before they are made up, cluster time lags until an operator acts. Writes and reads go on.
But sealing follows the floor, so that much new data stays in runs, the table of meters remembers that much longer, and data goes cold that much late. Status has `time_lags` with the command, and there is an alert.
Health stays ok, since no promise about points is at risk. Early sealing could follow the live time instead, but its cut cannot fall either, and a wrong one would make all live points late ones.

## What else changed

- **The live time had leaned on cluster time catching up.** It fell at once with small steps, and a second, slower time protected `future` from that. With a lag that lasts, it now never falls at once, and the second time is gone.
  It falls after 8 s if the clocks return to cluster time, and otherwise after the hour.
- **A jump counted as the same while it varied by a quarter.** Beside a lag of a week, a glitch of a day would have been followed at once. The quarter is now of what is yet to be followed.
- **`accept-clocks` reads the clocks when it runs.** Applying the last recorded jump would have taken one from before a restart that mended it.
- **A new cluster had a state in which time followed the clocks freely,** until control's had agreed. The other nodes' clocks now break the tie at the first reading, and the state is gone.
- **A restored cluster took its time from its nodes,** so fast ones would have expired what it had just loaded. It now starts no later than the command's clock, by which the command says what will expire.
  Starting from the backup's own time would be safe even if that clock is wrong too. But every restore would then need a second command, and a restore leaves its source whole.
- **The keeper holds its own state,** so a commit that fails cannot leave half of a correction published.
- **The 8 s after a stop ran from control's first reading.** They now run from the start of its members, and a router holds a point if the horizon is about to follow.

The rules are in `internal/role/control/clock`, as four steps: count, watch, follow and settle. I had hoped to drop the difference between control's clocks and the other nodes' as well.
Each use of it has a test of a failure that was once seen, such as fast routers after a stop, so it stays. The code is easier to follow, but no shorter.

## Tests

`TestALongJumpOfAllClocksDestroysNothing` jumps 3 hours ahead and back, while running and at a stop, with a new leader and another stop in the middle, and with points that bear the wrong time.
It, `TestARecoveredControlBelievesNoJump` and `TestAClusterThatIsRestoredOnFastNodesKeepsItsPointsAndTakesLiveOnes` all fail on the earlier code, with live points refused for good.

## What is left

- A cluster that is formed under clocks that are ahead, and stores points then, has no earlier time to go by. The same holds for `accept-clocks` under wrong clocks.
- A jump ahead on half of the nodes still takes the horizon with it, so scheme changes wait for that time.
- Points that bore the wrong time are stored at it.
- Clocks that creep, by less than the limit in each hour, are followed.

## Found afterwards by the random trials

- Control's clocks went back in the 8 s after a stop of all nodes, and live points were `future` until the next reading (4 of 360 seeds aimed at long jumps). The present is now never put below the last reading while a stop is unsettled.
- A wrong reading left the live time 0.8 s above the clocks, which it gives up at 1 ms a reading. Cluster time was then corrected to the live time, and refused a point 2.8 s old in a late window of 3 s. It is now corrected to the clocks.
- A new leader gave the present in the 100 ms before its first reading, when it did not yet know that all nodes had stopped. It now gives no bound until then.
- After a stop, a silent member's slow clock could be heard between two readings, and lower the present. While a stop is unsettled, clocks behind cluster time now give no bound at once.
- Cluster time can lag with no stop: nodes that were paused or stalled heard old clocks, and their count fell by 22 s. With all clocks three years slow, live points were `future`. Our first cure took any new leader that finds the clocks gone back for a stop, which also made `future` retryable when only control's clocks were wrong. Now the present is unknown whenever most nodes' clocks are behind cluster time.
- Why those counts fell: one late clock started the 5 s after which a node takes control's earlier time, and the next clock came only after an election, 11 to 21 s later. A node now gives way only to an earlier time that has run steadily for those 5 s. That alone mends the two seeds that showed it.
- With only control's clocks slow and the count 3.5 s short, the present was the lagging live time. The other nodes' clocks now stand in for control's whenever those are behind cluster time, as they did when those were ahead.
- One leader followed a stop as a jump, and the next got the same time again from a node's count, so the horizon ran 10 s too far ahead. The part that a leader inherits is now checked against the clocks.
