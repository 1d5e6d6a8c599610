# A Writer stopped or stalled for good

**Found by** the tester of the clients, a model.

## How it showed

With one point in each batch held for a dead group, 1,700 of them filled the 64 MiB. One connection that broke within a 422 stopped the Writer. Over 256 kbit/s no batch was ever acknowledged. Behind a proxy that closes all requests but writes, one failure ended all large writes.

## Cause

A held batch kept the references of all its lines. A 422 counted as final even when its list could not be read. An attempt's 10 s include the upload, and nothing made the body smaller. A failure of the question `/v1/admit` counted as a refusal, and renewed the time in which it is asked.

## Fix

- A batch that steps aside reports what it has settled, and its held lines join those of others.
- A 422 whose body is no whole JSON is retried.
- After an attempt has run out of time, bodies are a quarter of its size, and they double while they are quick. Each stored part gives a closed Writer another 30 s.
- Only a router's own refusal of the question, or its silence, holds the body back.

## Tests

`TestAFewHeldPointsLeaveAWritersBufferToTheRest`, `TestACutListOfRefusalsIsAskedForAgain`, `TestASlowLinkGetsSmallerBodiesUntilItIsFastAgain` and `TestWritesGoOnBehindAProxyThatPassesNothingElse` in `client`. All fail without the fix.

## Cost

`OnResult` can get a batch in parts. After a router has hung, the next few requests are small.

## Tried or considered first

A longer deadline for large bodies would have left no time for a second attempt within the default `RetryFor`. The first test of held points passed on the old code, which crawls on with tiny batches when its buffer is full, so its requests were given some latency.
