package trial

// editBugs break the rules by which deletes and replaces hold, and by which a purge is proved.
var editBugs = []bug{
	{"a group goes on without a shelved delete", directed(trialFolder, "TestAGroupFromBeforeAShelvedDeleteServesNothingWithoutItsVolume"), []edit{
		{"role/shelving/keeper.go", "return volume.Of(e.Number), err", "return volume.Of(e.Number), nil"},
	}},
	{"a replace overlooks shelved deletes", directed(trialFolder, "TestAShelvedDeleteHoldsAndItsVolumeIsMended"), []edit{
		{"role/importer/stage.go", "if !shelved.Any() {", "if shelved.Any() {"},
	}},
	{"trust a new leader to know a piece's hot points", directed(trialFolder, "TestASplitBucketIsCompletedUnderANewLeader"), []edit{
		{"role/store/staging_copies.go", "return may || p.machine.replica.TookOverWithin(age)", "return may && p.machine.replica.TookOverWithin(age)"},
	}},
	{"a deposed leader judges late points", directed(trialFolder, "TestADeposedLeaderJudgesNoLatePoint"), []edit{
		{"role/store/late.go", "m.replica.ReadAhead(readTimeout)", "consensus.Machine(m), func() error { return nil }, error(nil)"},
	}},
	{"a returning leader trusts the repeats that it remembers", directed(trialFolder, "TestAReturningLeaderTakesNoErasedRequestForARepeat"), []edit{
		{"role/store/write.go", "m, next, term := w.machine, c, lead.Leads()", "m, next, term := w.machine, c, max(1, lead.Leads())"},
		{"role/store/write.go", "len(repeats) > 0 && lead.Leads() != term", "false"},
	}},
	{"the open window takes an edited point", directed(trialFolder, "TestEditsOutlastARestore"), []edit{
		{"storage/hot/engine.go", "c.EditedUntil > e.Floor()", "c.EditedUntil < 0"},
	}},
	{"sums trust the totals of edited meters", directed(trialFolder, "TestEditsOutlastARestore"), []edit{
		{"storage/catalog/claim.go", "point.JoinRanges(ranges).Within", "point.JoinRanges(ranges[:0]).Within"},
	}},
	{"a restore forgets the claims", directed(trialFolder, "TestEditsOutlastARestore"), []edit{
		{"storage/catalog/manifest.go", "m.Posted, m.Edited", "m.Posted, Edited{}"},
	}},
	{"an import of labels drops the exchanges", directed(trialFolder, "TestExchangesAndFactsOutliveSweepsAndRestores"), []edit{
		{"storage/catalog/labels.go", "return old.Exchanges == s.Exchanges", "return old.Name != \"\""},
	}},
	{"a scan passes over the exchanges", directed(trialFolder, "TestBillsAreExactOrMarkedThroughExchangesEditsAndFaults"), []edit{
		{"role/query/facts.go", "sources.exchanges = current.Exchanges", ""},
	}},
	{"salvage drops versions", directed(trialFolder, "TestSalvageNeitherUndoesNorLosesAnEdit"), []edit{
		{"role/store/recovery/salvage.go", "destination{p.Group, version}", "destination{group: p.Group}"},
	}},
	{"absorbing drops versions", directed(trialFolder, "TestEditsOutlastTheLossOfEveryDisk"), []edit{
		{"storage/cold/absorb.go", "StoreLate(points, version)", "StoreLate(points, point.Version{})"},
	}},
	{"salvage drops the history", directed(trialFolder, "TestSalvageNeitherUndoesNorLosesAnEdit"), []edit{
		{"role/store/recovery/history.go", "err != nil || v.deferred {", "err != nil || len(changes) > 0 {"},
	}},
	{"absorbing drops the history", directed(trialFolder, "TestEditsOutlastTheLossOfEveryDisk"), []edit{
		{"storage/cold/absorb.go", "StoreHistory(changes)", "StoreHistory(changes[:0])"},
	}},
	{"a segment keeps erased history", directed(trialFolder, "TestADeleteTakesTheHistoryOutOfEveryFile"), []edit{
		{"storage/cold/history.go", "c.Shows(change)", "c != nil"},
	}},
	{"a write that was stored and erased is a conflict", directed(trialFolder, "TestAWriteThatWasStoredAndThenErasedIsNoConflict"), []edit{
		{"role/store/conflict_causes.go", "d.From <= time && time < d.To", "time < d.From"},
	}},
	{"an import's conflict is final after an unanswered attempt", directed(trialFolder, "TestAnImportIsToldNoConflictAfterAnUnansweredAttempt"), []edit{
		{"role/store/import.go", "return nil, errUnanswered", ""},
	}},
	{"a corrected value is called lost", directed(trialFolder, "TestSalvageNeitherUndoesNorLosesAnEdit"), []edit{
		{"storage/hot/annex/precedence.go", "case !origin.Salvaged || offered.Most >= stored.Least:", "default:"},
	}},
	{"a handover of nothing passes over an erased block", directed(trialFolder, "TestBlocksWhosePointsAreAllErasedGoCold"), []edit{
		{"storage/cold/upload.go", "min(until, blocks[0].From)", "max(until, 0)"},
	}},
	{"a purge ignores the log", directed(trialFolder, "TestADeleteWaitsForAFileThatIsLeftBehind"), []edit{
		{"role/store/purge/disk.go", "case logged:", "case logged && false:"},
	}},
	{"a purge ignores staged rows", directed(trialFolder, "TestADeleteWaitsForRowsThatAnImportHasStaged"), []edit{
		{"role/store/purge/disk.go", "case d.store.HoldsStaged(d.began):", "case d.store.HoldsStaged(0):"},
	}},
	{"a purge ignores the bucket", directed(trialFolder, "TestErasedValuesAreInNoFileOnceTheDeleteIsDone"), []edit{
		{"storage/cold/leftover.go", "return !o.Manifest &&", "return false &&"},
	}},
	{"a purge ignores what is set aside", directed(trialFolder, "TestADeleteWaitsForAFileThatIsLeftBehind"), []edit{
		{"role/store/purge/disk.go", "case len(folders) > 0:", "case len(folders) < 0:"},
	}},
}
