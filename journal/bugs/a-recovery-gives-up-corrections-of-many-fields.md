# A recovery gave up corrections that the cold store had

**Found by** a tester of recovery, a model.

**How it showed.** Within a declared loss, a rebuilt group lacked corrections of a point with many fields.

**Cause.** A row keeps no exact ranks past the 16th field, so the lost history's later row seemed to clash with the survivor's.

**Fix.** A history that is resumed went on from the group's own, so its row of a later replace wins wherever the ranks allow that.

**Test.** `TestTheRowOfAResumedHistoryBringsAllItsLaterCorrections`.

**Cost.** None in speed. If a third history's correction was salvaged while the cold store was away, a row with inexact ranks can overrule it.
