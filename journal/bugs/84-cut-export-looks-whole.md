# A cut CSV export looked whole through nginx

**Found by** the testers of a secure cluster and of years of data, both models.

## How it showed

When the router died in an export, `curl` exited 0 with 2% of the rows, behind a default nginx that reached the router over TLS or through a TCP forwarder.

## Cause

nginx asks in HTTP/1.0, where an answer of unknown length ends with its connection. The router marked a cut with a reset, which neither TLS in nginx nor a forwarder passes on.

## Fix

In HTTP/1.0, CSV and Parquet go to a temporary file in the node's folder first, and are sent with a length. A failure before that is an ordinary error. An answer that touches a known loss falls one byte short of its length. The resets are gone.

## Tests

`TestInHTTP10ATableIsWholeBeforeItIsSent` in `internal/server/api` fails without the fix. It replaces a test of the reset.

## Cost

Over HTTP/1.0 no byte comes until the answer is whole, which a proxy's timeout may not allow, and a node keeps only 1 GiB of such answers at once. Both fail aloud.

## Tried or considered first

Refusing HTTP/1.0 would have broken every export through a default nginx. The first version used the system's temporary folder, which the supplied container lacks, as the tester of this fix found. `TestATableInHTTP10NeedsNoTemporaryFolder` in `internal/server/daemon` covers that. The next tester found that the file could then use up a store's reserve, so it now leaves twice that free (`TestASpoolLeavesAStoreItsReserve`).
