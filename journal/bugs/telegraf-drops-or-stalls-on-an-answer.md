# Telegraf dropped its buffer, lost a message, or stalled

**Found by** the tester of the clients and the tester of troubles reported in public, both models.

**How it showed.** It dropped all that it held when the cluster got credentials, or a proxy redirected it. A message with a byte-order mark was refused. A backlog of 38 KB messages stalled it for good.

**Cause.** Its InfluxDB output drops a batch on a 400 or a 405. The mark was dropped only at the start of a body. Its HTTP output never splits a batch, and 1,000 such messages are over 32 MiB.

**Fix.** A TLS port answers plain HTTP with 403, and a write that a redirect made a GET gets 502. Any line may have the mark. Batches of 30 messages ended the stall, but a tester found them ten times slower. Two outputs now send small messages by 1,000 and large ones by 30. A filter could move Kafka's offset past messages that are not stored, so both get every message, and their templates pass over the other's. A proxy's own 404 or 408 still makes the InfluxDB output drop a batch, and a run of messages over 1 MiB still stalls.

**Test.** `TestAnyLineMayHaveAByteOrderMark` and `TestAMisdirectedWriteGetsAnAnswerThatTelegrafRetries`. `TestTelegrafCarriesABacklogOfSmallAndLargeMessages` holds the backlog.

**Cost.** An empty request for every 30 small messages. One Telegraf drained about 5,500 one-line MQTT messages a second, against 10,000 with both batches at 1,000, in one run each on a busy machine. The tester measured 1,200 with one output of 30.
