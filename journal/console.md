# Showing load

**The problem.** The first console drew each partition as a rectangle, coloured by the load that it was offered while the page was open. It showed thousands of points a second
in an outage. The autopilot splits a hot range until its partitions are as light as the others, so a heatwave looked palest. At 2,000 partitions all load was one thin line.

**Ranges that stay put.** A row is now a range between the oldest cuts in view that still stand, and its colour is the sum over whatever partitions it had at the time. Neighbours are joined down to
24 rows. Their heights first grew with their load, which moved them under the pointer, so they are now equal. Zooming applies the same rule inside one row. Rows of equal load were the other choice, but they all have one colour.
The price is that the rectangles are gone, and with them the strip of ages: a scheme change is a dashed line in the rows that it touched.

**A wrong guess.** A partition that is wider than a row was first spread evenly over its rows. The tests passed, and a screenshot showed the deepest red on feeders that had sent nothing yet.
Such a cell is now hatched as unknown, unless the wide partition carries only a trickle.

**Stored, not offered.** The total is what routers acknowledged. Scaling the offered loads down to that total would charge one group's refusals to all the others.
Each group's leader already counts the points that it has applied, so its report now carries that count, and only the division among the group's partitions rests on a sample. Writes do no more work.

**History.** The control leader adds each report to four rings of 60 steps, for 2 minutes, 10 minutes, an hour and a day, so an answer needs no resampling. They are not replicated:
an election loses the past, which the map shows as unseen. Writing them to the control log would keep it, at the cost of steady traffic through the group that renews the horizon.

With 2,000 loaded partitions a full answer is 1.3 MB and took 82 to 118 ms (five requests, with the whole cluster on 2 cores). The page asks every 2 s, and the leader gives at most four such answers a second.
Sending only the new steps would cut that by far, and is not built.

**Steady rates.** Meters may report in step, so a mean of 4 s swung from 0 to twice the truth. A plain mean of 30 s would show writes during an outage. So the mean reaches back 30 s, but not past a threshold or a group's silence.

**Never stale.** Each question has its own loop, and an answer expires after 6 s. One shared loop let a slow chart hold up the health. The horizon is measured from the
control leader's time, because a router's copy of cluster time stops when control does.

**The chart** is uPlot 1.6.32 (51 kB, MIT), embedded unchanged from `third_party`. It needs no exception to the content security policy. The map is plain links, which gives it the keyboard, the address and the back button.

## Facts in the place of a guessed hold

The load curve once chose one `hold` for a feeder from its last day. That drew half the load of meters that had since sped up or fallen silent, and gave every meter the slowest one's hold, which hid an outage. Each mend had added a case.
It now gives no `hold`, so each meter has its own by its `_interval`. A meter with none is drawn short, but never silently: a step is shaded by the share of the feeder's meters that it lacks.
Breaking the line below some share would have been one more threshold, and one dead meter would have hidden a whole curve.

A meter's chart still guesses gaps where no interval is declared, since a chart with no gaps would hide every outage. Its note says so.
Outages could not be mended in the page, since it gets only counts. So a census takes `overdue`, and its pivot moves back by the longest interval, or a meter that has just changed its group would count as silent.
