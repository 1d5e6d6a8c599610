# A thousand machines

## The question

`full-small.plan` has a fifth of the stores. With [a write front](write-front.md#starting-narrow) and [a cold store in parts](cold-store-parts.md) it gave a clean audit and no failed query, and 19 of its 31 windows met the gate.
But its front could have only 45 groups, and fell back to all of them at the tripling.

Two things need the full size. Does the front carry the tripling when it has room to widen? And do 870 idle groups, whose leaders change at a zone's cut and return, disturb control or the routers on a network where each packet costs time?

**1,000 machines could not be had.** The pool refused any cluster of over 500. So `full-half.plan` asks the same questions of 402 stores, whose front has room for 100 groups.
