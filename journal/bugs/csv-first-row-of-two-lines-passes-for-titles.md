# A first row of two lines passed for titles

**Found by** the tester of the clients, a model. `0e7b62a` has it too.

**How it showed.** A file had no header, and a quoted note in its first row spanned two lines, between the time and a ten-digit id. That row was not stored, the summary counted two titles, and the import exited 0.

**Cause.** Until the first row is found, any cell that looks like a time shows a line to be a row. So the two lines were not joined, and neither had enough cells to be refused as a row.

**Fix.** Before the first row of a file with no header, a line with a time and an open quote is refused by its number.

**Cost.** That row is still not imported. Joining it would need the columns, which are not known yet.

**Test.** A sample in `TestABrokenRowCostsOnlyItself`, which fails without the fix.
