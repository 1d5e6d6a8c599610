# A revoked token held up all imports of labels

**Found by** the tester of limits and guards, a model.

**How it showed.** Four slow uploads kept a router's four turns after their token was revoked.

**Cause.** Only queries were reviewed while they ran.

**Fix.** Calls for labels are now tracked as queries are. So they are listed, and end with their token or at an admin's word, even in the middle of a read of the body.

**Test.** `TestAnEditDoesOnlyWhatItsTokenMay`.

**Cost.** None.
