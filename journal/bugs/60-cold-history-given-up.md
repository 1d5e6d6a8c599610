# A recovered group gave up its whole cold history

**Found by** the testers of years of data and of the operator's tools (models).

**How it showed.** After 32 changes of leader, or one listing that was answered with an error under status 200, `recover` adopted nothing from a bucket that had every point.

**Causes.** A manifest that had forgotten the survivor's era did not count as its continuation. A sweep that spared everything counted as finished, so eras were forgotten whose manifests remained, and those then passed for a second history.
Two histories meant none. The S3 library reads any XML as an empty listing.

**Fix.** A forgotten era is unknown, and the site and dates then decide. A sweep is finished only when the dead objects are gone. Of several histories the group takes the one of its own site that fell silent with the loss and outlasted the rest.
An answer to a listing that is no listing is a failure.

The tester of this fix then rehearsed `recover` on a copy at another site. The original took up that copy's history, as the release did too, since it continued the original's. A history of another site now counts only after a move
(`TestARehearsalOfRecoveryOnACopyIsNotTakenUp`).

**Not taken.** Never forgetting an era, since every edit copies the list.

**Tests.** The first three in `cold/resume_test.go`, and `TestAnErrorUnderStatus200IsNoEmptyListing`.

**Cost.** With several histories in the bucket, the search waits 3 beats.

**What is left.** A drill at the original's addresses that outlives the group by 8 beats, and stops before `recover`, is taken for its history.
`test/known/recover-takes-up-a-drill-at-the-same-addresses.py` shows it: the drill's points are read, and the group's own are not. That time is declared.
