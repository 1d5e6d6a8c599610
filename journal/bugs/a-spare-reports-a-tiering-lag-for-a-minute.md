# A spare reports a tiering lag for a minute

**Found by** the simulator, with seed 750000091 at `0dd0e839`.

**How it showed.** A store's tiering lag passed the trial's limit of a minute, and fell back 10 s later. No answer was wrong, and the group's time had gone cold when it was due.

**Cause.** The group's floor was ahead, after fast clocks, so its hot points were in annexes. A handover that frees no file starts no checkpoint. The resting replica therefore kept its old catalog until the leader's periodic checkpoint, a minute later.

**Fix.** `Shelf.Changed` also reports a rise of `Below`, so each handover is followed by a checkpoint.

**Test.** `TestTheSpareLearnsOfAHandoverThatFreesNoFile`. The seed also passes at `0dd0e839` with only this change.

**Cost.** One small checkpoint for each handover of a group that gets no live points.
