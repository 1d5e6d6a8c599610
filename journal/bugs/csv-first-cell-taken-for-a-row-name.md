# A cut cell passed for R's unnamed first column

**Found by** the tester of the clients, a model. `0e7b62a` has it too.

**How it showed.** Under `meter,load,time`, the row `a,1,25,TIME` was stored as meter `1` with a load of 25, and the import exited 0. The ids `north,m1` and `south,m1` became one.

**Cause.** Any first row with a cell too many, and its time one place late, was taken to begin with a row's name.

**Fix.** That cell and the header's first must both be in quotes, as R writes them. Or it is a bare number, the last cell is filled, and no value before the time can be a number cut at a comma. Other such rows are refused for their width.

**Failed attempt.** Looking for a cut number in every column refused sound files, since a Unix time and the value after it look like one.

**Cost.** Bare names that are not numbers are refused. An unquoted id such as `12,m1` still reads as a row's number and an id, since nothing in the file tells the two apart.

**Test.** `TestAFirstCellIsARowsNameOnlyAsRWritesIt`.
