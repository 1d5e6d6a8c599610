# A killed Telegraf drops readings that it confirmed

**Found by** the tester of the clients, a model. It is open.

**How it showed.** Over three kills, 297 of 900 readings that had a 204 were lost.

**Cause.** The listener answers once the readings are in a queue in memory, ahead of the disk buffer.

**Fix.** None.

| Tried | Outcome |
|---|---|
| The HTTP output, in place of the InfluxDB one | 601 of 900 were stored |
| Batches of one, a flush every 10 ms, and no syncs | 716 of 900 were stored |
| Its newest release, 1.41.0 | Built with Go 1.27.3 and run: 602 of 900 were stored. Its listener still has no setting that holds the answer |
| The cluster's answer | The 204 is sent before any request to the cluster |

**Test.** `test/known/killed-telegraf-drops-readings-that-it-confirmed.py`, which is expected to fail.

**Cost.** None.

**Closed** by [withdrawing that file](../kafka.md). The test named above is in `4c6f07b7`.
