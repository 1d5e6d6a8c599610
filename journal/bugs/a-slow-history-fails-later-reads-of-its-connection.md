# A slow history failed every later read of its connection

**Found by** the tester who checked the record of clients' requests, a model.

**How it showed.** After a `POST /v1/history` of over 5 s, each read on that connection got "context canceled" at once.

**Cause.** The wait for a turn set a deadline for the body, which had been read already. It hit the read by which net/http watches the connection, and that cancels the context of all its requests.

**Fix.** The deadline ends with the body, by the function that the reads' forms use.

**Test.** `TestNoDeadlineForTheBodyOutlastsIt`.

**Cost.** None.
