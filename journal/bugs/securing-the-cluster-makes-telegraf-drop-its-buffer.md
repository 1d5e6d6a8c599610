# Securing the cluster made Telegraf drop its buffer

**Found by** the tester of the clients, a model.

**How it showed.** It dropped all that it held when the cluster got credentials, or a proxy redirected it.

**Cause.** Its InfluxDB output drops a batch on a 400 or a 405.

**Fix.** A TLS port answers plain HTTP with 403, and a write that a redirect made a GET gets 502.

**Test.** `TestAMisdirectedWriteGetsAnAnswerThatTelegrafRetries`.

**Cost.** None.
