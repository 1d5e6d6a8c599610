# A cluster that was formed under fast clocks refused live points for good

**Found by** the tester of what the journal admits, a model. **It is only partly fixed.**

**How it showed.** A cluster was formed a month ahead, and stored one batch. Once the clocks were mended, every live point was `too_old`, so collectors dropped it.

**Cause.** A new cluster has only its clocks to go by. Its groups raised their floors by them, and made the empty time before the hot retention cold. Neither bound falls.

**Fix.** Empty time no longer goes cold, and points below such a floor are stored as late ones, whatever `--max-age` is. Where that fails, the group asks for a retry, in place of `too_old`. And control's clocks alone no longer found a cluster in the future: most nodes and most stores overrule them.

**Test.** `TestClocksThatWereBelievedFarAheadRefuseNoLivePointForGoodOnceMended` and `TestControlAloneCannotFoundAClusterInTheFuture`, which fail without the fix.

**Cost.** A store reads the head of each answer once more.

**What is left.** If the clocks stayed ahead until some points had gone cold, live points get a 503 until the true time has left the time that was made cold. Such a cluster has to be formed again. `test/known/cluster-formed-under-fast-clocks-puts-off-live-points.py` shows that, and is expected to fail.

**An attempt at that.** Stores judged ages by the `Date` of the cold store's last answer, plus 15 minutes, if that was before cluster time. Nothing then went cold, and the script held in its one run.
It is unfinished, and was not kept. A slow clock on the cold store would stop going cold and expiry with no word in status, and nothing for an operator to overrule it with. Nor does it help if the cold store shares the wrong time.
