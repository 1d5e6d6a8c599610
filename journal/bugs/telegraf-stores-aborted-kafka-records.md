# Telegraf passes on the records of aborted Kafka transactions

**Found by** the tester of the clients, a model.

**How it showed.** An aborted value was stored, and the committed one was then a conflict.

**Cause.** Telegraf leaves its Kafka library at `read_uncommitted`.

**Fix.** None. The Kafka input has no setting for it in the source of 1.38.4, nor of 1.41.0, the newest. The cluster cannot tell such a record from another. The supplied file and the manual warn of it.

**Test.** None in Go.

**Cost.** None.
