# A rebuilt group takes segments without their deletes

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover`, a delete that control took back erased what a later replace had stored. And in a cluster that was restored after a recovery, a delete returned and erased nothing.

**Cause.** A rebuilt group took its lost history's segments, whose ranks count by that history's deletes, but kept its own number of the last delete. A merge then lowered the ranks to that. A restore did not look at the ranks, and forgot that a recovered control skips numbers.

**Fix.** The group takes the erasures with the segments. A portrait counts the skipped numbers as used, each recovery skips its own thousand, and a restore also goes on above every segment's rank, which covers older backups.

**Test.** `TestADeleteThatComesBackAfterAMergeSparesALaterReplace`, `TestNoNumberOfALostEditIsGivenOutAgain`.

**Cost, and what is left.** None in speed. Two recoveries that both start from the same old view still skip to the same number.
