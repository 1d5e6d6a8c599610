# A correction was recorded under another token

**Found by** the tester of limits and guards, a model.

**How it showed.** One admin sent a value to another's running replace. The record and the feed named only the one who had begun it.

**Cause.** An edit took calls from any admin's token.

**Fix.** A router refuses points, commits and preparations from any token but the one on record. The command used to take up anyone's unfinished import of the same rows, and now begins its own when it is refused.

**Test.** `TestAnEditDoesOnlyWhatItsTokenMay`.

**Cost.** Workers that share an edit must share a token.
