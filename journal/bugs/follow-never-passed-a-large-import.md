# `Follow` never got past a large import of history

**Found by** the tester of the clients, a model.

**How it showed.** A consumer that stores 500 rows a second began the same range again every 10 minutes, and committed nothing more.

**Cause.** A range was one read with the default timeout, and a shorter span does not make it smaller. No read could name a range of ids, so it often covered the whole fleet.

**Fix.** `/v1/readings` takes `start_meter` and `end_meter`, and `Follow` goes on from the last row that it stored. An import into hot time can likewise post too much for the shortest span, so a batch that runs out of time gets twice as long.

**Test.** `TestFollowTakesUpARangeWhereItsReadBrokeOff` and `TestFollowGivesMoreTimeToABatchThatNoSpanMakesSmaller`.

**Cost.** The client needs routers of this release. A range is still within one batch, so a consumer that is killed begins it again.
