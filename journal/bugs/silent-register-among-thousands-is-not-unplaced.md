# A silent register among thousands was missing from `unplaced`

**Found by** the fixer of energy, a model, as a limit of [an earlier fix](a-registers-energy-is-wrong-at-the-edges-of-a-range.md).

**How it showed.** One of 4,097 registers rose across a day in which it was silent. The day's answer lacked its share, and did not say so.

**Cause.** Every meter with a later reading counted against the limit of 4,096, and passing it was not reported.

**Fix.** The router lists the range too, and names only the meters that are missing there. Stores hand over only those. Whatever ends the search early makes the answer `estimated`.

**Test.** `TestSilentRegistersAmongThousandsAreUnplacedOrTheAnswerIsAnEstimate`.

**Cost.** A second listing, not timed. The past energy of a whole fleet always has that mark, though its rows do not.
