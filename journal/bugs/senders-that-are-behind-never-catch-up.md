# Senders that were behind never caught up

**Found by** the tester of stalls under load, a model.

**How it showed.** Stores were 60% busy, and all nodes were down for 20 s. The senders were 21 s behind soon after the start, and 33 s behind 35 s later. Writes were refused to the end.

**Cause.** Points over 10 s old count as backfill beside any fresher one. Backfill got an eighth of the credit, and only as much as kept a call within 50 ms of the lane's quickest ever.
Under load a call takes that long whatever it holds. So the limit could lie below the senders' own rate, and nothing raised it.

**Fix.** A lane counts for how long it has held backfill back. From 4 s to 8 s of that, both limits widen evenly, to all the credit that live points leave and to 250 ms. They narrow again at half that pace. Live points still go first.

**Test.** `TestSendersThatAreBehindCatchUp`. Without the fix, a lag of 20 s grows to 69.

**The first runs on real processes showed nothing.** The host took up to 45% of each core, so the original case had no slack, and failed with this fix and with the tester's own proof. With stores a quarter busy, senders caught up with and without the fix.
On the full cores, 30% of the stores' time went to looking in files for points that came out of order or again. That cost is unchanged. So `test/known/long/overload-lasts-after-all-nodes-restart.py` stays.

**The fix is not enough.** On quiet cores, with stores about 60% busy, the script still failed in two runs of two. The senders were 20 and 21 s behind, and 23 and 22 s behind 35 s later. So the lag hardly grows, but does not shrink.

**With the router's door and counted spare time,** the script held in one run at 61% busy: a lag of 17 s went to none. At 70%, another rig still saw refusals after 22 s. So the case stays open.

**Cost.** While a backlog within the late window lasts over 4 s, live writes can wait about 200 ms longer. On a busy host, the longest of a small sender in each 5 s rose from about 0.3 s to 0.6. Shorter bursts are served as before, and points older than the late window already had a lane of their own.

**Considered.** Lifting the limits only while few points are live would strand the last senders once most had caught up. Renewing the quickest call from recent ones lets routers raise each other's baseline without bound.
