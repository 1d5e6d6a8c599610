# A late reading passed for the end of a day

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** One late reading at midnight stopped a file.

**Cause.** Any step back to a midnight passed for 24:00.

**Fix.** A day later it must soon follow the last row, and share a field with it. `--column date=none` overrules that.

**Test.** `TestRowsThatPassMidnightUnderOneDateStopTheFile` fails without it.

**Cost.** None.
