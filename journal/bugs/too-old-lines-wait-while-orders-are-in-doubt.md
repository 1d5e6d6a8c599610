# Lines that are too old wait while orders are in doubt

**Found by** a model that ran the fault run with `-lasting`, on seed 41, in two runs of two. It is open, and a cost of [taking back lost orders](a-recovery-of-control-forgets-orders.md).

**How it shows.** After `recover` of control during a cut, requests got a 503 for 64 s, until the cut healed. So that run fails. All 14,204 lines that were put off were older than `--max-age`. No live line was, and no read failed.
A collector that repeats whole batches is held up by one such line.

**Cause.** The silent members may have committed a longer `--max-age`, so the router makes no refusal by the settings final.

**Why it stays.** A final refusal would make a collector drop a line that the cluster should take, and [the two histories look the same](what-the-fixes-cost.md#waits). The fault run's check is unchanged.

**Test.** `test/fixed/too-old-line-gets-a-503-while-orders-are-in-doubt.py`, which holds since [the record of orders](../record-of-orders.md).
