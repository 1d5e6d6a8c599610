package trial

// askingBugs let a backup, or a purge, rest on a timer again.
var askingBugs = []bug{
	{"a backup gets its record without control's word", directed(trialFolder, "TestABackupThatAnOrderHasSpoiltGetsNoRecord"), []edit{
		{"role/store/backup.go", "err == nil && view.Spoils(request)", "err == nil && view.Spoils(request) && false"},
	}},
	{"a spoilt backup gets its last manifest", directed(trialFolder, "TestARestoreTakesNoBackupWhoseSnapshotCameAfterSuchAnOrder"), []edit{
		{"role/store/backup.go", "if view.Spoils(request) {", "if view.Spoils(request) && false {"},
	}},
	{"an order leaves a backup listed", directed(trialFolder, "TestABackupThatIsCalledWholeHasWhatOrdersDestroyedMeanwhile"), []edit{
		{"role/control/backups.go", "if deletes || shortens {", "if deletes && shortens {"},
	}},
	{"a sweep frees the name of an unanswered upload", directed("storage/cold", "TestOnlyAFlaggedBlankOutlastsTheWindow"), []edit{
		{"storage/cold/listing.go", "l.flagged[name] = true", "l.flagged[name] = false"},
	}},
	{"a dead leader's names stay free", directed(trialFolder, "TestTheUploadOfALeaderThatDiedLeavesNoErasedValue"), []edit{
		{"storage/catalog/unsettled.go", "in != nil && len(in.Uploads) > 0", "in != nil && len(in.Uploads) < 0"},
	}},
}
