# One bad line dropped the rest of a JSON file

**Found by** the tester of clients, a model.

**How it showed.** A `NaN` in line 3 ended `write --format json` with 2 of 99 good lines stored, and nothing in `--refused`.

**Cause.** The decoder cannot go on after a fault, and nothing started it again.

**Fix.** The faulty text counts as one refused reading, and its cause says how many lines went with it. The decoder starts again at the next line that opens a value at no deeper an indent, within the array if there was one.

**Test.** `TestAFaultInAFileCostsOnlyItsOwnLines` and `FuzzAStreamEnds`.

**Cost.** One more buffer between the file and the decoder.
