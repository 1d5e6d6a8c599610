# One router's or link's fault was a final error

**Found by** the testers of a secure cluster and of stock clients, both models.

## How it showed

One router's expired certificate stopped a Writer that had a healthy router too. A write that stalled for 10 s within a line of its head got a 400, on which stock clients drop the batch.

## Cause

The client took every failed check of a certificate for its own misconfiguration. net/http parses what it has of a line when a read fails, and answers 400.

## Fix

A failure of TLS is final only once every URL has had one and none has ever answered, and never for an expiry. The port closes a connection whose read fails before the head is whole, so nothing is answered.

## Tests

`TestOneRoutersBadCertificateIsFinalOnlyIfAllHaveOne` in `client`, and `TestAHeadThatStallsOrIsCutGetsNoFinalRefusal` in `internal/server/api`. Both fail without the fix.

## Cost

A wrong `--ca` is reported only after 30 s if one of the routers is also down.
