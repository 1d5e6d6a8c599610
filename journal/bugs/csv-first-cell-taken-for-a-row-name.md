# A cut cell passed for R's unnamed first column

**Found by** the tester of the clients, a model. `0e7b62a` has it too.

**How it showed.** Under `meter,load,time`, the row `a,1,25,TIME` was stored as meter `1` with a load of 25, and the import exited 0. The ids `north,m1` and `south,m1` became one.

**Cause.** Any first row with a cell too many, and its time one place late, was taken to begin with a row's name.

**Fix.** No value before the time may be a number cut at a comma. And that cell and the header's first must both be in quotes, as R writes them, or it is a bare 1 and the last cell is filled. Other such rows are refused for their width.

**Failed attempts.** The first form took any bare number, and any quoted cell. Its tester, a model, got wrong ids from `4711,Smith, John` and from `"m1",230,5`.
Letting a word in a value's place rule out a cut was undone: a tester showed that the cut itself can shift a word there, and wrong ids were stored again.
Looking for a cut number in every column refused sound files, since a Unix time and the value after it look like one.

**Cost.** R's own `"1","m1",230,5` before the time needs `--decimal .`. Bare names are refused if the first is not 1, or its row ends in an empty cell. A first row of meter `1` with an unquoted comma before its time is byte for byte what R writes, and is read so.

**Test.** `TestAFirstCellIsARowsNameOnlyAsRWritesIt`.
