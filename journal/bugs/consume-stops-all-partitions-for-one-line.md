# One line stopped all of `consume`'s partitions, and large dead letters ended every start

**Found by** the tester of other programs' behaviour, a model.

**How it showed.** A reading from a fast clock waited in partition 0, and partition 1 stored 1 of 40. Twelve junk records of 100 kB ended three starts with `MESSAGE_TOO_LARGE`. The consumer also exited if the brokers were away at its start, reported no lag behind an open transaction, and ran for minutes after SIGTERM while they hung.

**Cause.** The one poll waited for a full lane. The rest were the library's defaults: batches of 1 MB, the last stable offset, and calls that outlast their contexts.

**Fix.** Each partition has its own lane. The poll waits 0.2 s for a full one, and then pauses that partition's fetches. A pause drops what was fetched ahead, so pausing at once would have cost a busy consumer about a fetch in three, by estimate. Partitions share a request, and one with a line that waits then goes on alone. No poll begins while the lanes hold 64 MiB. A batch of letters has room for just the largest. All that follows a stop has 10 s.

**Test.** `TestALineThatWaitsHoldsUpOnlyItsPartition`, `TestAPausedPartitionGoesOnInOrder`, `TestLargeLettersAllStayInASmallCompactedTopic`, `TestAConsumerWaitsForBrokersThatAreAwayAtItsStart` and `TestRecordsBehindAnOpenTransactionCountAsLag`.

**A losing design,** in b51a66fe, gave each partition a task and its own requests, with no bound on their sum. Its tester measured 1,300 MiB for 100 partitions that waited, against 65 before, and over 500 partitions a delay of up to 3.6 s, against 0.1 s.

**Cost.** Twice `--parallel` may be in flight while some are being repeated. A partition that waits sends its share once more.
