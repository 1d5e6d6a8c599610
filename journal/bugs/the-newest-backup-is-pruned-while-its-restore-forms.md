# The newest backup was pruned while a cluster formed from it

**Found by** the tester of the fixes to backups, a model.

**How it showed.** `restore` chose the newest backup, and waited for a node. Three backups with a short `--keep` ran meanwhile. The restore failed, and the backup that it had chosen was gone.

**Cause.** [The first fix](a-backup-is-pruned-while-its-restore-forms.md) put loans only for a backup that was already replaced. It assumed that a cluster forms sooner than two more backups and `--keep`.

**Fix.** `restore` puts them for every backup.

**Test.** `TestARestoreOfTheNewestBackupKeepsItOrIsRefused`, which fails without the fix. The tester's script passes. `TestARestoreOfAnEarlierBackupKeepsItOrIsRefused` lost a step that relied on the missing loan.

**Cost.** Each restore from a backup adds a small object for each group, and that backup stays for 30 hours, whatever `--keep` says. With a key that may only read, or a full bucket, each says that it could not, and goes on without that protection.
