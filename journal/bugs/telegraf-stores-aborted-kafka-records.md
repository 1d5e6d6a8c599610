# Telegraf passes on the records of aborted Kafka transactions

**Found by** the tester of the clients, a model.

**How it showed.** An aborted value was stored, and the committed one was then a conflict.

**Cause.** Telegraf leaves its Kafka library at `read_uncommitted`.

**Fix.** None. The supplied file and the manual warn of it.

| Tried | Outcome |
|---|---|
| Its settings | The word "isolation" is nowhere in the source of its Kafka input, or of what its Kafka plugins share. With `isolation_level = "read_committed"`, 1.38.4 refuses to start |
| Its newest release, 1.41.0 | Its source lacks that too. Built with Go 1.27.3 and run, it passed on the aborted record likewise |
| The cluster's answer | An aborted record reaches it as the same bytes as a committed one. Letting the later value win would break the rule for conflicts, and still keep a record that is never redone |

What remains is to change Telegraf, or to supply another consumer.

**Test.** `test/known/kafka-aborted-record-is-stored-and-the-committed-one-refused.py`, which is expected to fail.

**Cost.** None.

**Closed** by [withdrawing that file](../kafka.md). The test named above is in `4c6f07b7`.
