# A replace restored erased readings without a word

**Found by** a tester who followed others' leads, a model.

**How it showed.** An old file was imported with `--replace` to mend one value. Another customer's 96 erased readings came back, and neither the question nor the summary said so.

**Cause.** The command never looked at the record of deletes.

**Fix.** It counts the rows in erased time, names a meter, and asks a second question. Without that consent, or with `--keep-erased`, they are refused. The consent covers only the deletes that the command had seen.

**The API** then still restored whatever it was sent. From cluster format 4, a replace names the last delete that it may undo, and that consent is on its record. Routers refuse its points in the time of later ones, and count them.
The trials' editors give that consent, since their model restores.

**What remains.** `--yes` answers both questions.

**Tests.** `TestAReplaceRestoresErasedReadingsOnlyWithAConsentOfItsOwn`, `TestAReplaceUndoesNoDeleteThatItsSenderHadNotSeen` and `TestAnEditDoesOnlyWhatItsTokenMay`.

**Cost.** A replace lists the edits twice more.
