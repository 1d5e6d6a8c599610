# An unfinished backup spoiled the restore of the one before

**Found by** the tester of the operator's tools and the reviewer of the last changes, both models. A backup that was cut short left a folder with data and no manifest, and `restore` refused the whole bucket. One that finished in only some groups made `restore` forget a known loss, so short answers were complete.

**Cause.** `restore` chose a manifest for each group by itself, so it mixed backups. It took all gaps from the newest of them.

**Fix.** One function chooses one whole backup, for `restore` and for `check-cold`, and both say when a later one is passed over. A group's gaps come from its own manifest as well as the newest. A part also keeps the gaps that stood just before its snapshot, since one that closes between the snapshot and the view would otherwise be forgotten. `backup` and `restore` name the spans.

**Test.** `TestTheLastWholeBackupIsSoundAtEveryStepOfTheNext`, `TestABackupKeepsTheGapsOfEachGroupsOwnPart`.

**Cost.** A restore reads every manifest that no record names, which is all of them in a bucket of the release.
