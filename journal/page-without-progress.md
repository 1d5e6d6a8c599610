# A page that did not move on

Under the race detector the query package took 1,178 s, and one seed of 150 ran into the query timeout of ten minutes. Without the detector that seed takes 0.07 s. I first looked for a lost wake-up in the scheduler, and found none.
Printing each page whose next position was not past its own gave over 9,000 lines in 8 s.

A page counts its time and work at each milestone, and one may come before the first row. The page was then full, and ended at the start of the meter at which it had begun. The detector only made that happen every time.
Had the page begun within that meter, the next would have sent its earlier rows again. A page is now never full until it has taken a row or passed a meter.

The other slow packages had no such cause. The engine's test of edits ran 60 seeds in turn, at 3 s each, half of it off the processor, and 13 s under the detector. Its profile is flat. Seeds now run side by side.
The detector gets a plain run's seeds, and the simulations of the router, the queries and consensus are dealt out to several processes.
