# A hung cold store refused hot reads, uploads fill its link, and a handover starts over

**Found by** the testers of the operator's tools and of years of data (models). **Partly open.**

**Hot reads.** A router counted a group as silent when only its cold pages hung, and then sent none of the hot reads that would have ended the silence. It now keeps the two apart. `TestReadsThatWaitForTheColdStoreHoldUpNoHotOnes` shows it.

**Uploads.** Nothing held them back, so they kept the link's buffer full. Behind a queue of over 4 s the probe calls the cold store hung. Trusting the uploads' progress would not help, since a read needs several round trips within 8 s.
A client now sends one window of bytes, times a `HEAD` that queues behind them, and scales the next window so that the wait stays near 0.4 s (`seam/bucket/pace.go`). All clients see the same queue, so they need no word from each other.

- The probe's own delay comes every 5 s, which is too late for the first burst. So each burst starts from 64 KiB.
- A service that is slow by itself would have held uploads at the smallest window for good. After three such rounds its wait counts as usual.
- My first form took the usual time from ordinary reads, and timed a `HEAD` of the bucket. A service that is slow only at the latter would have throttled uploads for good, so both are now the same request.

`TestUploadsUseMostOfALinkAndKeepItsQueueShort` holds the rule against a model of a link, with up to 900 clients, and `TestALargeUploadWaitsForARequestThatQueuesBehindItsFirstBytes` fails without the pacing.
The script is a race. Before, 1 run of 3 failed 15 of its 26 reads, and the others got through 12 and 13 in the minute. After, 3 of 3 failed none, and got through 37 to 51. It has not run on many machines.
It costs up to six small requests at the start of a burst, and one for each 64 MiB after that. One process then uploads at most 64 MiB for each round trip.

**Handovers: open.** Each leader has an intent and a name of its own, so an upload cannot resume. I designed a resumption and did not build it. If the next leader kept the name, a deposed leader's late `PUT`
could replace an object after it had been read back and the hot data dropped, and two versions of the program need not code the same bytes. Only names by content avoid that, which changes the sweep, backups and restores.
The reading back would also have to resume, or it alone would outlast such a leader. That risks the only copy of cold data, against a bug that costs time and ends when any leader lasts for one upload.

**Smaller handovers in place of resuming.** A handover may end at any bucket, so a leader that finds another's unfinished one takes half of its time, and doubles after each success. No format or name changes, and each piece is read back as before.
`TestHandoversFinishUnderLeadersThatNeverLast` fails without that. On real processes, with a handover of 73 s and a restart every 50 s, the points were still hot after 301 s before, and cold after 187 s afterwards (one run each).
It costs a few more segments for an interrupted day, until they are merged. The unfinished intent ends at a new leader's first edit, so one that seals a block first, or has to wait for its turn to upload, tries the whole rest again.

**Still open:** a leader must last for its first looks, a manifest and one small upload. With 1.5 s for each request, 26 s was too short. `test/known/handover-starts-over-with-each-leader.py` gives each 14 s, and is expected to fail.

The tester of the pacing, a model, showed that a service that is slow on every second request kept the window at its smallest, and a backup crawled on an idle link. A single slow answer now only halves the window
(`TestAServiceThatIsSlowEverySecondTimeDoesNotThrottleUploads`, which fails without that). Never shrinking by more than half was tried first, and left a link that had become slow full for too long.

A service that was slow on two requests of three still did, as a tester's lead said. A ping that has no answer after 75 ms is now repeated, up to three times, and the first answer counts. A queue holds them all back, and a slow service only some.
`TestAServiceThatIsSlowTwoTimesInThreeDoesNotThrottleUploads` fails without that. It costs up to three more small requests in each round on a full or distant link.
