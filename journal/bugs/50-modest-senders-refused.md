# Modest senders were refused, and a revoked token got no answer

**Found by** the tester of the way in, a model.

## How it showed

- Twelve clients that sent 37 kB/s of gzipped junk, each time on a new connection, had every modest write refused.
- Beside sixteen steady uploads of 31 MB, batches of 400 kB were refused as too slow.
- Of 200 collectors with a revoked token, half had their connection closed in place of a 401.

## Cause

- A write's turn came from its guessed cost. The true cost was charged afterwards, to a connection that then closed.
- Large uploads could take all the memory, and an upload that waited for it counted as stalled.
- The body that net/http skipped after a refusal was counted as the next head, which reserved 8 MiB. Bodies of over 256 KiB were not skipped at all, so a client that was still sending saw a reset.

## Fix

- A write is weighed, by bytes and lines, after it is unpacked and before it is parsed. One that costs over four times its guess is queued again at its true cost.
- Buffers of over 2 MiB leave 64 MiB to smaller ones. An upload of usual size that waits for memory is excused for 4 s.
- The next head begins only when net/http calls the connection idle. A write that is refused for its token is read to its end first.

## Tests

`TestJunkThatUnpacksOnNewConnectionsCostsAModestSenderNoWrite`, `TestLargeUploadsLeaveRoomForACollectorsBatches` and `TestAnUploadThatWaitsForMemoryDoesNotCountAsStalled` in `internal/server/intake`, and `TestLargeWritesWithARevokedTokenAreAllAnswered` in `internal/server/api`. All fail without the fix.

## Cost

One count of newlines for each body. Six uploads of 32 MiB fit at once, where eight did.

## Tried or considered first

Charging a new connection with its host's past would not tell senders apart behind a balancer.
