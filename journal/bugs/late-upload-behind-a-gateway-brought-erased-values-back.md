# A late upload behind a gateway brought erased values back

**Found by** the testers of other programs' behaviour and of edits, both models. An upload that Varnish had answered with 503 arrived after its delete was `done`, and stayed. So did one behind a gateway that dropped `If-None-Match`, to which the bucket had been moved.

**Cause.** Only a 502 or a 504 counted as a proxy's answer, so that name was never closed by a blank. And only `init` tried whether the service honours conditions, without which a blank closes nothing.

**Fix.** An upload is answered only by a success or an S3 error document, and never by a 502 or a 504. The trial of a bucket now includes a conditional write, and the separate trial is gone. So `init`, a move and each store's check every 3 minutes all make it. A move is refused, and a gateway that is put in later shows as `cold_store_failing`.

**Test.** `TestAnUploadThatSucceedsTellsOfItsUnansweredAttempts`, whose refusal now has the document that a service sends, and `TestAGatewayThatDropsConditionsGetsNoMoveAndShowsInStatus`.

**Cost.** One more request in each trial, and a flag object for an upload that a proxy has throttled. An object that came back under an earlier release is dead, and goes at the next whole sweep.
