# A loss that still stood cut short the next one

**Found by** the tester of the operator's tools (a model).

**How it showed.** A group had a known loss from one `recover`. A later `recover` from a stale survivor lost more, while collectors kept writing. That loss was declared with its end before its start, so reads of it said that they were complete.

**Cause.** An echo that comes just after a rebuilding takes the end of that rebuilding's gap. Control took any gap of a rebuilding for that, and a sound survivor has none of its own. The copy of a member that an earlier rebuilding had given up was cut short in the same way.

**Fix.** The id of a rebuilding's gap now follows from the time of the rebuilding, and only the last one's lends its end.

**Test.** `TestALossThatStillStandsDoesNotCutShortALaterOne`.

**Cost.** None.
