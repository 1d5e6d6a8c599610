# `consume` passed over records of a new topic, and after a truncation

**Found by** the tester of other programs' behaviour, and the one who followed suspicions. Both are models.

**How it showed.** On a broker with the requests of Kafka 2.7, a topic was deleted and made anew, and the first 100 of its records were never read. After an unclean election the consumer logged that a fetch would be repeated, and went on past 50 lost records.

**Cause.** It listed the failures that need an operator, and took all others to pass. It knew a deletion only by the topic's id, which brokers have from 2.8 on.

**Fix.** It lists the failures that pass, and exits on any other. A broker drops a group's offsets with their topic, so a consumer whose committed offsets are gone exits. It asks every 10 s, and before each poll's records if the brokers have no topic ids. Refusing such brokers would have been simpler, and would have stopped setups that work.

With `--accept-loss` it now logs the loss and commits its new place, so one such run is enough for a partition that gets no further record.

**Left.** On such a broker, a topic that is made anew before the consumer's first commit, within a second of its first record, is not noticed.

**Test.** `TestATopicThatIsMadeAnewOnAnOldBrokerEndsTheConsumer`, `TestOnlyAFailureThatIsKnownToPassIsWaitedOut` and `TestAnAcceptedLossIsCommittedForAnIdlePartition`.

**Cost.** One round trip for each poll, on brokers before 2.8.
