# `recover` forgot the source of a restored group

**Found by** the tester of control and recovery (a model).

**How it showed.** A restored group lost two disks before its third replica had loaded the backup. After `recover`, reads gave 0 of 1,600 points and said that they were complete.

**Cause.** The rebuilt record was made from a list of fields, which left out `Origin` and `Closed`.

**Fix.** The record is copied, and fields are dropped for a reason. `Origin` goes only if no copy is left, since its source may be long gone and the whole past is then declared.
`Closed` stays if an operator's acceptance was the last word. Otherwise it goes, since the heir may lack what salvage had added from those copies.

**Test.** `TestARebuiltGroupKeepsAllOfItsRecordButItsMembers`, which also fails when the record gains a field that it does not know.

**Cost.** None.
