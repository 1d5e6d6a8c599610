# A replace restored erased readings without a word

**Found by** a tester who followed others' leads, a model.

**How it showed.** An old file was imported with `--replace` to mend one value. Another customer's 96 erased readings came back, and neither the question nor the summary said so.

**Cause.** The command never looked at the record of deletes.

**Fix.** It counts the rows in erased time, names a meter, and asks a second question. Without that consent, or with `--keep-erased`, they are refused. The consent covers only the deletes that the command had seen.

**What remains.** `--yes` answers both questions, and a program's replace restores whatever it sends, since a delete and a replace are the documented way to move a reading.

**Tests.** `TestAReplaceRestoresErasedReadingsOnlyWithAConsentOfItsOwn` and `TestAReplaceUndoesNoDeleteThatItsSenderHadNotSeen`.

**Cost.** A replace lists the edits twice more.
