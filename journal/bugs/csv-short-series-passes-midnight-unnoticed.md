# A short series passed midnight under one date unnoticed

**Found by** the tester of the clients and connectors, a model.

**How it showed.** Of two rows, `23:45` and then `00:00` under one date, the second was stored a day early.

**Cause.** The check needed two equal steps, or eight steps forward.

**Fix.** The file's first series also stops it at a midnight that would follow its last row within an hour, unless another of its rows goes back. Other series still need the longer evidence, since among thousands in a shuffled file some would fit by chance. `00:00` and then `23:45` is an ordinary rising series, and is read as one.

**Test.** `TestADayOfAnyLengthThatEndsUnderItsOwnDateStopsTheFile` fails without it.

**Cost.** A file that really has only a day's last hour and then its first instant needs sorting, or `--column date=none`.
