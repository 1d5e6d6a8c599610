# A settings file overrode a restore, and the environment misled a check

**Found by** the second tester of the operator's tools, a model. `restore --config` took the retention with which the source had been formed, and history expired with no word. With `WATTSHED_URL` set, `check-cold` held a backup against the live cluster and called it damaged.

**Cause.** Both asked whether a flag had a value, and not where that came from.

**Fix.** `restore` and `up --restore-from` take a retention only from the command line, and `restore` says what one expires. A `--cold-url` on the command line outranks a `--url` that is not. With both there, a backup's bucket is refused as such.

**Test.** `TestSettingsForOtherCommandsMisleadNeitherACheckNorARestore`, `TestARestoreKeepsWhatTheSourcesRetentionWouldExpire`.

**Cost.** A retention in a file or the environment no longer counts for a restore, which says so.
