package trial

// forgettingBugs each let old disks drop something that was acknowledged.
var forgettingBugs = []bug{
	{"salvage compares no imports", directed(trialFolder, "TestOnlyTheThirdDiskShowsAForgottenImport"), []edit{
		{"role/store/recovery/catalogs.go", "if len(imports) == 0 {", "if len(imports) == 0 || rebuiltAt == v.rebuiltAt {"},
	}},
	{"salvage compares no tables", directed(trialFolder, "TestForgottenTablesThatNoManifestNamesAreRefused"), []edit{
		{"role/store/recovery/catalogs.go", "|| !view.RecordsOrders() ||", "|| true ||"},
	}},
	{"a store that ran on vouches for its group", directed(trialFolder, "TestOnlyTheBucketShowsAForgottenImportToAStoreThatRanOn"), []edit{
		{"role/store/recovery/reclaim.go", "} else if !l.Seamless() {", "} else if false {"},
	}},
	{"doubt only hot time while the bucket is away", directed(trialFolder, "TestAForgottenImportIsDoubtedWhileNeitherTheBucketNorTheThirdDiskAnswers"), []edit{
		{"role/store/doubts.go", "unverified.From = 0", "_ = unverified"},
	}},
	{"a manifest's tables do not count", directed(trialFolder, "TestForgottenTablesThatOnlyTheBucketShowsAwaitAnOperator"), []edit{
		{"storage/cold/forgotten.go", "if !lacks || h.resumable", "if !lacks || true || h.resumable"},
	}},
	{"a manifest's tables are taken unasked", directed(trialFolder, "TestForgottenTablesThatOnlyTheBucketShowsAwaitAnOperator"), []edit{
		{"role/control/suspected_tables.go", "if news.Manifest == nil {", "if true {"},
	}},
	{"take no table back", directed(trialFolder, "TestForgottenTablesComeBackWithTheThirdDisk"), []edit{
		{"storage/cold/lost_tables.go", "return last, newest != nil", "return last, false"},
	}},
	{"declare no loss for a disk that is exposed late", directed(trialFolder, "TestTwoOldDisksShowALossThoughOneReachesControlMuchLater"), []edit{
		{"role/control/unchecked.go", "report.RanOld == d.Disk", "false"},
	}},
	{"a restart hides that an old disk has run", directed(trialFolder, "TestTwoOldDisksShowALossThoughOneReachesControlMuchLater"), []edit{
		{"replication/consensus/marks.go", "n.Read(unaskedKey, &m.unasked)", "_ = n"},
	}},
	{"a disk stays unchecked for good", directed(trialFolder, "TestAnOldDiskAfterAnotherWasMendedShowsNoLoss"), []edit{
		{"role/control/unchecked.go", "case afterMending && !report.Unchecked:", "case false:"},
	}},
	{"a disk that goes back after a mending counts", directed(trialFolder, "TestAnOldDiskAfterAnotherWasMendedShowsNoLoss"), []edit{
		{"role/control/unchecked.go", "d.Boot = report.Mark.Nonce", "_ = d"},
	}},
	{"a member that is replaced unseen was sound", directed(trialFolder, "TestTwoOldDisksShowALossThoughOneIsReplacedBeforeTheOtherIsExposed"), []edit{
		{"role/control/unchecked.go", "(report == nil || report.Unchecked)", "false"},
	}},
	{"a survivor is taken for checked", directed(trialFolder, "TestASurvivorThatProvesOldAfterItsGroupWasRebuiltShowsALoss"), []edit{
		{"role/control/recover.go", "g.Unchecked = a.unchecked(d.view)", "_ = a"},
	}},
	{"a member that left without control was sound", directed(trialFolder, "TestTwoOldDisksShowALossThoughOneIsReplacedAndTheOtherExposedWithoutControl"), []edit{
		{"role/control/unchecked.go", "&& !hasDeclared(g, exposed.Disk)", "&& hasDeclared(g, exposed.Disk)"},
	}},
	{"a member that left while it was cut off stays bad", directed(trialFolder, "TestOneOldDiskBesideAMemberThatLeftWhileCutOffShowsNoLoss"), []edit{
		{"role/control/unchecked.go", "case report == nil || report.Disk == 0 || report.Unchecked:", "default:"},
	}},
	{"a disk is mended from its own successor", directed(trialFolder, "TestADiskThatGoesBackAgainWhileItIsMendedShowsNoLoss"), []edit{
		{"role/control/unchecked.go", "other.Node == m.Node && !view.Intact(other)", "other.Node == \"\" && !view.Intact(other)"},
	}},
	{"a crash undoes an exposure", directed("replication/consensus", "TestAnOldDiskThatCrashesAsItIsExposedIsExposedAgain"), []edit{
		{"replication/consensus/exposure.go", "if !m.remembers(mark) {", "if seen.Nonce == m.own.Nonce {"},
	}},
	{"a restart hides the mark that exposes a disk", directed(trialFolder, "TestTwoOldDisksShowALossThoughNodesRestartBeforeControlHasAnswered"), []edit{
		{"replication/consensus/marks.go", "if m.unsaved[id] {", "if false {"},
	}},
	{"shelve no volume of an old view", directed(trialFolder, "TestFoldedSchemesComeBackFromTheViewOnAnOldDisk"), []edit{
		{"role/control/machine.go", "m.shelveUpTo(view.Timeline, next.Timeline.Past())", "m.shelveUpTo(view.Timeline, map[bool]*cluster.View{true: next, false: view}[next.Incarnation == view.Incarnation].Timeline.Past())"},
	}},
	{"fetch no volume", directed(trialFolder, "TestFoldedSchemesComeBackFromTheColdStore"), []edit{
		{"role/control/archive_mending.go", "m.shelve(lacked...)", "_ = lacked"},
	}},
	{"a missing volume makes points too old", directed(trialFolder, "TestFoldedSchemesThatControlLacksRefuseNoImportForGood"), []edit{
		{"role/importer/layout.go", "if l.partial {", "if false {"},
	}},
	{"a lone control leads though it has grown", directed(trialFolder, "TestALoneControlThatIsPutBackWithItsFlagLearnsFromTheColdStoreThatItHasGrown"), []edit{
		{"role/control/rollback.go", "l.assurance() == timing && l.findsGrowth()", "false"},
	}},
	{"sweep the files of a missing table", directed("storage/cold", "TestTheSweepKeepsWhatMayLeadToAMissingTable"), []edit{
		{"storage/cold/sweep.go", "if v.seeksTable && ", "if false && "},
	}},
}
