# A dead group held up PromQL for every other group

**Found by** the tester who checked the record of clients' requests, a model.

**How it showed.** Beside a dashboard of a dead group's meters, a query for a working group waited 7, 15 and then 25 s.

**Cause.** A query kept one of the router's 8 turns for the 8 s in which it waited for that group.

**Fix.** [Memory](../memory-before-reading.md) now bounds the queries that load. One takes a turn only once it has all its series, and ends it before its answer is sent. The turns for cold time are gone.

**Test.** `TestQueriesThatWaitForOneGroupHoldUpNoneForAnother`.

**Cost.** None.
