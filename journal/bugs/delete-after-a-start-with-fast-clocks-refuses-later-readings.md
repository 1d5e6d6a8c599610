# A delete after a start with fast clocks refused later readings

**Found by** a tester of the fixes, a model.

**How it showed.** All nodes stopped, and started with clocks that were a day ahead. A meter was deleted with no end. Once the clocks were mended, its new readings got a 422.

**Cause.** A delete believed any jump that came with a stop, or had lasted an hour.

**Fix.** It believes only what monotonic clocks have timed, within 10 s, or an operator has accepted.

**Test.** Three new cases of `TestADeleteUnderFastClocksRefusesNoLaterReading`, and `TestTheRulesHoldWhateverAllClocksDo`.

**Cost.** After all machines were off for over 10 s, such a delete needs `--to` or `accept-clocks`, even if cluster time has since made up for the stop.
