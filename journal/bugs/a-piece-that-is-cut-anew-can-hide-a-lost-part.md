# A piece that is cut anew under its old number can hide a lost part

**Found by** a model that ran new seeds of the simulator: 10561000019, at `92b87c6e`.

**It showed** as a replace that was committed, and lacked the four cold points of one meter.

**Cause.** The simulator's editor got a 503, and sent its piece again in other requests, under the same number. Two groups then had eight staged points each, and the editor counted eight in all.
One group changed its leader and lost its eight. The count matched, and the commit succeeded.
The manual says to send the same body again, and to count all of a piece's requests. The editor had done neither since `440f71f9`.
`wattshed import` takes a new number for each attempt, and the Go client's `ImportLines` sends the same body.

**Fix.** The editor draws one cut for each piece. No check changed. [The manual](../../docs/formats/imports.md#the-calls) now says why the count must be whole, and to take a new number for other requests.

**The product is unchanged.** A leader cannot tell such a request from one that repeats some points and is counted, which is allowed. A checksum beside the count would, but only for a program that sends it, and that can as well take a new number.

**An open lead,** by reading. The same body is staged twice if a delete or expiry removes some of its points between two attempts. A commit then asks for the piece again, unless another group has lost exactly as many points. No run has shown that.
