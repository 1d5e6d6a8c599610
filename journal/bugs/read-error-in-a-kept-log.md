# Points in a copy's log stayed lost after a read error had passed

**Found by** a fixer, by reading, and the case at the log's end by the test of the first fix (models).

**How it showed.** A sector of the only log could not be read when its store started. The group was rebuilt without those entries, and the loss declared. When the sector read again, nothing looked, and `recover --accept-loss` deleted the points.

| The sector | Cause | Fix |
|---|---|---|
| Within the log | Salvage noted only the files that the device had refused. Only a restart tried the log again | It notes segments too. They are read as the log reads them, past the page cache, so that a cached sector cannot restart salvage for ever |
| At its end | The copy's record ended before the sector, so the group seemed to hold all of it | If the log goes on past the record, that makes a further copy, which is salvaged like a disk that has returned (`keepRest` in `consensus/remains.go`) |

**Test.** `TestPointsInALogComeBackOnceItsReadErrorPasses` has both, with and without accepting the loss. Each case fails without its fix.
On real processes, with a loop device that refused 12 sectors for 25 s, 1,200 points of 10,900 came back in both cases.

**Cost.** A damaged log of a rebuilt group is read once more for each copy, and a refused segment every 30 s. The rebuilding's span stays declared until it is accepted, since a log that was once damaged proves nothing.
