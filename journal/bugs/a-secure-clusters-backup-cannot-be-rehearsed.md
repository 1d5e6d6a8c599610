# A secure cluster's backup could not be rehearsed

**Found by** the tester who did a utility's work from end to end, a model.

**How it showed.** The manual's `up --restore-from` failed on the cold store's certificate, and advised a flag that `up` lacked. With `--secure` it hung in silence.

**Cause.** `up` passed no authority to its children. With `--secure` it gave the stores its own cold store's key in place of the source's. It kept what `restore` said of its waits until that had ended.

**Fix.** `up` takes `--ca` for the source. A restored cluster's own cold store takes the source's key, and a secure drill without one is refused. What `restore` says is shown at once.

**Test.** `TestASecureClustersBackupCanBeRehearsed`.

**Cost.** None.
