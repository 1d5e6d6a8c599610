# A rollback undid an import in silence

**Found by** the tester of edits, a model.

**How it showed.** All stores were put back to just before a correction. Reads gave the old value and said `complete`, though the router that had acknowledged it never stopped.

**Cause.** A router repeats a group's last acknowledgment to its leader, which then sees what its log lacks. Only the answer to a write carried that stamp.

**Fix.** The answer to an import's points carries it too. Cold points need none, since a manifest in the bucket precedes their answer.

**Test.** `TestARollbackThatUndoesAnImportIsDeclared`.

**Cost.** One more field in that answer, which the earlier release ignores.
