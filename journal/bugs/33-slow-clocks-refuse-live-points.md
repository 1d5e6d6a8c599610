# Live points were refused after control restarted with slow clocks

**Found by** the tester of control and clocks and the review of the last changes, both models.

| How it showed | Cause | Fix |
|---|---|---|
| Control came back before its network, and all live points were `future` | A new leader took the nodes' count of the time only in its first 4 s, but could wait longer than that to hear any | The 4 s begin at its first reading of the clocks |
| After a stop of all nodes, one slow member and one dead one made all points `scheme_unsure` | Between two readings, control took the time nearest to cluster time, and so forgot the stop | The middle of all nodes' clocks decides between the two readings, and otherwise what has held so far |
| After such a stop, a jump back of two members made all points `future` | The horizon's lead on cluster time followed any step back after 8 s | It follows a large step back only to cluster time itself, which is how a mended jump ahead looks |
| All nodes came back from a stop with slow clocks, and all points were `future` | Cluster time resumed from the log, and nothing knew the length of the stop | The clock is marked adrift while no node has carried the time and control's clocks are behind it. No point is then `future`, and the horizon follows the clocks of most nodes |

**Not taken.** Calling nothing `future` whenever the clocks are behind needs no mark. But a plain jump back would then turn one fast meter into an hour of 503s for its whole batch.

**What is left.** If every clock is slow after a stop, live points get a retryable refusal until the clocks are mended.
The first fix missed such clocks even where most nodes were right. A model that tested the fix showed that, and control now compares its clocks with the others' after a stop.
That in turn let many fast routers take the horizon a day ahead, as the next tester showed, so most stores must now agree (`TestFastRoutersMoveNoHorizonAfterAStopOfAllNodes`).
Fast stores could still do so. Control cannot tell those from slow clocks of its own, so it now follows them by a minute at most. Beyond that it neither stores such points nor refuses them for good, and status says why (`TestFastStoresMoveNoHorizonAfterAStopOfAllNodes`).

**Tests.** `TestControlThatStartsBeforeItsNetworkLearnsHowLongItWasAway`, `TestSlowClocksInTheHourAfterAStopOfAllNodesRefuseNoLivePoint` and `TestClocksThatComeBackSlowFromAStopOfAllNodesRefuseNothingForGood`, in the simulator. All fail without the fix.

**Cost.** A jump ahead that is mended within the hour after a stop keeps the horizon ahead for an hour, or until `accept-clocks`. The clock has a new field from cluster format 2.

## Clocks that are all slow by less than the stop

To the nodes that is a shorter stop, and live points were `future`. Only the points themselves show it.

**Not taken.** Calling nothing `future` in the hour after a stop would give a 503 to every batch with one fast meter after every power cut, and stock collectors then overflow. That is far likelier than the bug.

**Fix.** The clock is marked `Resumed` from a stop of all nodes until cluster time has followed the clocks. Meanwhile a router answers `scheme_unsure` if over a tenth of a request's points are ahead, from ten meters or more, and status has `clock`.
That alone would still lose the end of a repeated batch. So the router remembers those meters, and refuses none of their points for good.

A model that tested the first form found three faults, and the next one two more. The fourth was worse than the bug.

| Find | Change |
|---|---|
| It needed most of a request to be ahead, so a collector's backlog lost its newest points | A tenth is enough |
| A fast gateway with three meters got 503 on a healthy cluster. The router remembered its latest stamp, which held up other collectors' batches too | It takes ten meters, only those are remembered, and status says so |
| Stores that started in turn pulled each other's stored views, and took the rising horizons for a working control. That hid the stop | A pulled view counts as no pulse, and the check for peers pulls none (`TestStoresThatStartInTurnDoNotHideAStopOfAllNodes`) |
| After any restart, Telegraf with a fifth of its meters an hour fast repeated one batch until the right meters' points behind it were too old | Only points up to a minute ahead are doubted, or a quarter of the late window. A repeat then passes within that time |
| Meters stayed doubted for the whole hour, while status said so for a minute | Both end a minute after the last such request |

**Tests.** `TestClocksThatAllComeBackSlowByLessThanTheStopRefuseNoLivePointForGood` and `TestAfterAStopOfAllNodesFastMetersAreRefusedForGoodIfFewOrIfTheClocksAreAccepted`. Both fail without the fix.

**Cost.** In that hour a collector of ten meters or more that are up to a minute fast gets 503 in place of 422, and its points are stored once their time has come.

**What is left.** A request with fewer meters or points ahead, or further ahead, looks just like one with fast meters, and those are refused for good. `test/known/slow-clocks-after-a-stop-refuse-small-requests.py` shows it.

**Found on the way.** While adrift, the horizon kept a lead that cluster time had since made up, of under a second. A shifted schedule made `TestFastStoresMoveNoHorizonAfterAStopOfAllNodes` fail by it, and that is mended.

A third tester, a model, showed that the minute did not bound the wait. With meters that were fast by different amounts, each repeat of a batch found the next ones within it, so the batch waited for its fastest meter, and Telegraf lost the right meters' points behind it.
A request with any point beyond the minute is now judged without doubt, as in the release. One more case of `TestAfterAStopOfAllNodesFastMetersAreRefusedForGoodIfFewOrIfTheClocksAreAccepted` fails without that.
