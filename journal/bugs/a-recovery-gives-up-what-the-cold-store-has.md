# A recovery gives up what the cold store has

**Found by** the tester of the operator's tools, a model, and another who followed the others' leads.

**How it showed.** Within a declared loss, a rebuilt group lacked corrections of a point with many fields. And a group that was rebuilt from a leader which had been cut off took back none of its cold history.

**Cause.** A row keeps no exact ranks past the 16th field, so the lost history's later row seemed to clash with the survivor's. And a rebuilding applies the survivor's uncommitted edits of the catalog, so no manifest continued from it.

**Fix.** A history that is resumed went on from the group's own, so its row of a later replace wins wherever the ranks allow that. If no manifest continues the survivor's catalog, the group takes one that lacks only the last edits, unless a manifest shows those, or they hold an import or labels.

**Test.** `TestTheRowOfAResumedHistoryBringsAllItsLaterCorrections`, `TestASurvivorWithEditsThatWereNeverCommittedTakesUpItsHistory`.

**Cost, and what is left.** None in speed. A survivor whose uncommitted edit is itself an import still takes nothing back. If a third history's correction was salvaged while the cold store was away, a row with inexact ranks can overrule it.
