# `up --restore-from` ignored the flag on a used folder

**Found by** the tester of the operator's tools, a model. It said that the cluster was up, with 0 of 1,000 points. `restore` also said nothing when it passed over a later backup.

**Cause.** The folder's plan did not record its source, and a formed cluster skipped the step.

**Fix.** The plan records the source. The same command resumes, and any other source is refused. `restore` names a later backup that is not finished.

**Test.** `TestSettingsForOtherCommandsMisleadNeitherACheckNorARestore`, `TestBackupsThatFailDeleteNothingOfTheLastWholeOne`.

**Cost.** A folder that the release restored has no record of that, so it resumes only without the flag. The refusal says so.
