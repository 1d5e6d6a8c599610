# A read got a 503 if its client had finished sending

**Found by** a tester's lead (a model).

**How it showed.** A client that shuts its side of the connection after its request, as `socat` does, got "context canceled" in place of its rows.

**Cause.** net/http takes the end of the stream for the caller's leaving, and ends the request.

**Fix.** Only a caller that has left resets the connection when a byte comes. So at the stream's end the port sends the `H` of `HTTP/1.` ahead, and one more of those bytes each 250 ms for the sake of proxies. The request ends at a reset (`front/halfclose.go`).

**Test.** `TestARequestEndsWhenItsCallerLeavesAndNotWhenThatHasFinishedSending` in `internal/server/api`, which fails without it.

**Cost.** The work of a caller that has left ends a round trip later. One whose stream ends after the answer has begun still counts as gone.

**Considered first.** Ignoring the end, or an early one, would have had an overloaded router work through requests whose callers had long left.

## What the tester of this fix found

A `100 Continue` passed for the answer's beginning, so such a request was still ended. It no longer does, and the same test fails without that.

Two cases were left where no byte could be sent ahead. [Both have since been fixed](../no-fix.md#a-half-closed-client-has-a-fix), the second except for HTTP/1.0.

- A stream that ends once the answer has begun ends the read, which says that it is cut. Waiting for the answer's next bytes was considered. But every interrupted export looks the same, and a sparse one would then scan on for minutes.
- A client that half-closes, reads all seven early bytes and then leaves is noticed only at the answer's first write or its timeout. That is new with the fix, and is kept as the lesser fault: it costs what a client that stayed would.
