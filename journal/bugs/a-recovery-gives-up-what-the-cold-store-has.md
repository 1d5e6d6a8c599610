# A recovery gave up what the cold store had

**Found by** a tester of recovery, a model.

**How it showed.** A group that was rebuilt from a leader which had been cut off took back none of its cold history.

**Cause.** A rebuilding applies the survivor's uncommitted edits of the catalog, so no manifest continued from it.

**Fix.** If no manifest continues the survivor's catalog, the group takes one that lacks only the last edits, unless a manifest shows those, or they hold an import or labels.

**Test.** `TestASurvivorWithEditsThatWereNeverCommittedTakesUpItsHistory`.

**Cost.** None in speed. A survivor whose uncommitted edit is itself an import still takes nothing back.
