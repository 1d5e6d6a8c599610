# A long head keeps its grant after its connection has closed

**Found by** `TestHeadsOfManyLinesWithNoTokenHoldBoundedMemory`, under the race detector, beside twice as many busy loops as cores.

**How it showed.** A minute after the port had closed, not all its memory and places had been given back.

**Cause.** A connection can be closed between a read and the counting of what it returned. The count then began again from nothing, took a grant,
and nobody was left to give it back. No memory was really in use, and the next head that needed the room would have revoked the grant.

**Fix.** A head remembers that its connection is closed.

**Test.** `TestAHeadThatIsReadAsItsConnectionClosesKeepsNoMemory`.
