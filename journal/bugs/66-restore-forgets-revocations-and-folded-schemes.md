# A restored cluster forgot revoked hosts and folded schemes

**Found by** the testers of a secure cluster, of years of data and of the operator's tools, all models. A revoked host joined the restored cluster as a store. Listings and `explain` left out every folded scheme with no sign.

**Cause.** The bucket had neither. Control also took a volume that it lacked for the end of the history.

**Fix.** A manifest has the revocations, and a restore commits them with its groups. Each fold's schemes are an object in the cold store and in backups. A restore sends them as the first pieces of the timeline, and control folds them again, which fills its archive. Wherever control lacks a volume, as after a restore of the release's backups or a recovery of control, the listings and `explain` say `partial`.

**Test.** `TestARestoredClusterKeepsItsSourcesHorizonAndRevocations`, `TestARestoredClusterListsTheFoldedSchemesOrSaysThatItCannot`, `TestASavedBackupRestores`.

**Cost.** One object for each 128 schemes. The release's backups have no revocations, so hosts must be revoked again after restoring one. A cluster that lacks its first volumes passes none on, since the schemes are checked as one chain.
