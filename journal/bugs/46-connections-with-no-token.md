# Connections with no token exhausted a router, and shut the cold store

**Found by** the tester of the way in, a model.

## How it showed

Heads of 1 MB in short lines, each with its body withheld, grew a router by 15 MB a connection with no bound. `GET /ready` with a body that never came held a place at the cold store for good, and 198 of them stopped all cold reads.

## Cause

A long head's grant ended when its handler began, but net/http keeps the head until it has skipped the body. Heads of up to 64 KiB were not counted at all, though one can take 1 MB. The cold store had a listener of its own, which displaced nobody, and set a deadline only on the route for objects.

## Fix

- Heads are weighed by bytes and lines as net/http reads them, after TLS. The grant lasts until the connection is idle again or closed. It comes from a pool of 256 MiB that only heads use, so those with no token take nothing from uploads.
- The cold store is served by the same port as the nodes, with its deadlines and its pool. A connection that has shown the key cannot be displaced. Any other can, after 2 s. An unsigned request no longer earns time by the size that it claims.
- On every HTTP port, an answer that lies unread for 2 minutes ends its connection.

## Tests

`TestHeadsOfManyLinesWithNoTokenHoldBoundedMemory` in `internal/server/api`, and `TestConnectionsThatWithholdABodyDoNotShutTheColdStore` in `internal/server/coldstore`. Both fail without the fix. The limit on unread answers has no test.

## Cost

While long heads fill their pool, a read whose URL is over 16 KiB can be cut once it has run for 0.5 s. The cold store without TLS now copies objects through memory, where it used `sendfile`.

## Tried or considered first

Keeping the grant in the pool for uploads would have let any large upload cut a long read.

## A lead that did not repeat

Floods of long heads were said to take about 2 GiB. Without TLS, 900 heads of 1 MB in short lines brought a router to a peak of 1,142 MiB, or to about 770 MiB under a `GOMEMLIMIT` of 400 or 768 MiB.
14,000 heads just too small to be counted took 682 MiB, or 50 kB each, so only the limit on connections bounds those. A write was stored after each. Nothing was changed.
