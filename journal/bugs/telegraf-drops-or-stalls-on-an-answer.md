# Telegraf dropped its buffer, lost a message, or stalled

**Found by** the tester of the clients and the tester of troubles reported in public, both models.

**How it showed.** It dropped all that it held when the cluster got credentials, or a proxy redirected it. A message with a byte-order mark was refused. A backlog of 38 KB messages stalled it for good.

**Cause.** Its InfluxDB output drops a batch on a 400 or a 405. The mark was dropped only at the start of a body. Its HTTP output never splits a batch, and 1,000 such messages are over 32 MiB.

**Fix.** A TLS port answers plain HTTP with 403, and a write that a redirect made a GET gets 502. Any line may have the mark. The supplied batches have 30 messages. An output for each size of message would be faster, but could move Kafka's offset past messages that are not stored. A proxy's own 404 or 408 still makes the InfluxDB output drop a batch, and a run of messages over 1 MiB still stalls.

**Test.** `TestAnyLineMayHaveAByteOrderMark` and `TestAMisdirectedWriteGetsAnAnswerThatTelegrafRetries`. The backlog was checked by a script alone.

**Cost.** One Telegraf took 16 s over a backlog of 30,000 one-line MQTT messages, and 2.3 s before, in one run each on a busy machine. Raising `metric_batch_size` gives that back.
