# Behind nginx, the client stored the later of two values

**Found by** the tester of other programs' behaviour, and the one who followed leads. Both are models.

**How it showed.** nginx refused a body of over 1 MiB, so it went in halves. The first half got a 503 from a router that was cut off, and the second was stored by another. The first values then came back as conflicts, from `write`, `consume` and the Go client.

**Cause.** A failure of only some partitions let the second half go, so that one dead group would not hold up the others.

**Fix.** The second half goes without the lines of any meter that has a line waiting. If the client cannot tell a line's meter, because it was not told the cluster's tag, it holds that line too.

**Test.** `TestNoLineOvertakesAnEarlierOneOfItsMeterThatWaits`.

**Cost.** One pass over the body, only after a half has failed.
