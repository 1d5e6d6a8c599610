# Two old disks drop an import of history

**Found by** a tester who followed the other testers' leads, a model.

**How it showed.** 100 points were imported into cold time. Two stores went back to older disks while the third was cut off. Once the third led again, half of the points were missing from complete answers, with no doubt. A correction was undone in the same way.

**Cause.** Both witnesses of the import were overruled.

- Salvage compared the copy's imports with its group's only after a rebuilding. So the one sound copy counted as held, and went.
- A leader took a foreign manifest for a rival's if its own process had been running when that was written. The third store had run all along. It then wrote a manifest, which hid the lost history from later leaders too.

**Fix.** Every salvage compares the catalogs, as far as the copy knows its log to be committed. A process that ran on vouches for its group only while every leadership since the last manifest is seamless, which the log records. After any other, each leader looks at the bucket anew.
While neither the bucket nor the third member has answered, the group's doubt covers cold time too.

**Wrong guess.** The first attempt asked for a blind leadership. But if the third store ran on and missed the import, all three members answer each other's questions, and no leadership is blind. The second test below showed that.

**Test.** `TestOnlyTheThirdDiskShowsAForgottenImport`, `TestOnlyTheBucketShowsAForgottenImportToAStoreThatRanOn` and `TestAForgottenImportIsDoubtedWhileNeitherTheBucketNorTheThirdDiskAnswers`, each with a planted bug.

**Cost.** After an election in which a voter had just restarted, reads wait for one listing of the group's manifests, for 3 s at most. The import is declared lost and not taken back, so the operator has to repeat it. [recovering-imports.md](../recovering-imports.md) says why.
