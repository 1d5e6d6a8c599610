# `/federate` went by one router's clock

**Found by** the tester who checked the record of clients' requests, a model.

**How it showed.** A router whose clock was 10 minutes slow gave a load of 5 for 500, with no warning.

**Cause.** The default time of a scrape and of an instant query was the wall clock's.

**Fix.** It is the cluster's live time, or the router's own if that is up to 10 s later. If the two are further apart, the answer warns, since either may be the wrong one.
The first version believed the saved view of a router that had started without control, which a tester found. A live time that far behind must now be borne out by control or by a pledge, or the answer is a 503.

**Test.** `TestThePresentIsTheClustersWhateverTheRoutersClockSays` and `TestTheTimeOfASavedViewIsNotThePresent`.

**Cost.** None.
