# A column with a blank first cell was not checked

**Found by** the tester of the fixes to energy and files, a model.

**How it showed.** PM and other units passed if the first cell was blank.

**Cause.** Only the first row was surveyed.

**Fix.** Each column's first filled cell is.

**Test.** `TestAColumnIsCheckedThoughItsFirstCellIsBlank` fails without it.

**Cost.** Up to 200,000 rows are read the slow way if a spare column is blank. One that is blank for longer is not checked.
