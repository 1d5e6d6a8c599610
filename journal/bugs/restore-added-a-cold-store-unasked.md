# `restore` added a cold store unasked, and old readings lost their resolution

**Found by** the tester of the operator's tools, a model. The source had no cold store, and the restoring host had `WATTSHED_COLD_URL` set. Seconds after the restore, 20 readings of last month were one summary. Nothing had said so.

**Cause.** `restore` took any cold URL, and spoke of resolution only for `--hot-retention`. But a cluster's retentions begin to act once it has a cold store.

**Fix.** Such a source is restored with no cold store, and `restore` names the command that adds one, which asks first. A cold URL counts only from the command line, and there only with `--hot-retention` if points would lose their resolution at once. Refusing instead would have broken `up --restore-from`, which always gives one.

**Test.** `TestARestoreAddsAColdStoreOnlyIfAsked`.

**Cost.** None. Resolution that was lost so is still in the backup.
