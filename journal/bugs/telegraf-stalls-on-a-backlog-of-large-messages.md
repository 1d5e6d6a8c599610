# Telegraf stalled on a backlog of large messages

**Found by** the tester of troubles reported in public, a model.

**How it showed.** A backlog of 38 KB messages stalled it for good. After the first fix, messages of over 1 MiB still did.

**Cause.** Its HTTP output counts a batch in messages and never splits one, and a request may hold 32 MiB.

**Fix.** A Starlark processor cuts each message into pieces of 32 KiB at the ends of lines. The message itself carries the last piece, so it is confirmed after the others.
Batches of 30 messages were tried first, and were ten times slower. Two outputs, for small and large messages, halved the speed and left the stall above 1 MiB. A filter could move Kafka's offset past messages that are not stored.

**Test.** `TestTelegrafCarriesABacklogOfSmallAndLargeMessages`. In a script, Telegraf was killed with 35 messages of 1.4 MB in hand, and all 770,000 readings were stored.

**Cost.** A custom build of Telegraf needs `processors.starlark`. Its speed was not timed.
