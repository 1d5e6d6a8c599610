# A read got a 503 if its client had finished sending

**Found by** a tester's lead (a model).

**How it showed.** A client that shuts its side of the connection after its request, as `socat` does, got "context canceled" in place of its rows.

**Cause.** net/http takes the end of the stream for the caller's leaving, and ends the request.

**Fix.** Only a caller that has left resets the connection when a byte comes. So at the stream's end the port sends the `H` of `HTTP/1.` ahead, and one more of those bytes each 250 ms for the sake of proxies. The request ends at a reset (`front/halfclose.go`).

**Test.** `TestARequestEndsWhenItsCallerLeavesAndNotWhenThatHasFinishedSending` in `internal/server/api`, which fails without it.

**Cost.** The work of a caller that has left ends a round trip later. One whose stream ends after the answer has begun still counts as gone.

**Considered first.** Ignoring the end, or an early one, would have had an overloaded router work through requests whose callers had long left.
