package trial

// annexCopyBugs break the rules by which late points go to a bucket and come back.
var annexCopyBugs = []bug{
	{"a backup lacks the annexes", directed(trialFolder, "TestLatePointsComeBackFromABackupAndThenGoCold"), []edit{
		{"storage/backup/files.go", "append(m.AnnexCopies, copied)", "nil"},
	}},
	{"a backup's tail has late points", directed(trialFolder, "TestLatePointsComeBackFromABackupAndThenGoCold"), []edit{
		{"storage/backup/job.go", "hot.ScanOnTime(", "hot.Scan("},
	}},
	{"prune the annexes of a backup", directed(trialFolder, "TestBackupsCopyEachAnnexOnceAndPruneThoseThatWereMerged"), []edit{
		{"storage/catalog/manifest.go", "slices.Concat(m.BlockCopies(), filesOf(m.AnnexCopies))", "m.BlockCopies()"},
	}},
	{"restore annexes above the floor", directed(trialFolder, "TestARestoredClusterWithSlowClocksTakesNoLatePointAgain"), []edit{
		{"role/store/restore.go", "engine.RaiseFloor(image.Floor())", ""},
	}},
	{"adopt an annex that amends an unmirrored block", directed(trialFolder, "TestAnAnnexThatAmendsAnUnmirroredBlockIsRestoredAsWholePoints"), []edit{
		{"storage/catalog/annex_mirror.go", "lacked = append(lacked, Block{From: m.Mirrored, To: math.MaxInt64})", "_ = math.MaxInt64"},
	}},
	{"adopt an annex that amends a missing one", directed(trialFolder, "TestAMissingAnnexIsDeclaredAndCostsNoOtherPoint"), []edit{
		{"storage/catalog/annex_mirror.go", "lacked = append(lacked, a.Block)", ""},
	}},
	{"do without a missing annex in silence", directed(trialFolder, "TestAMissingAnnexIsDeclaredAndCostsNoOtherPoint"), []edit{
		{"storage/backup/restore.go", "p.lack(group, origin.Manifest+copied.Name, max(copied.From, m.Below), max(copied.To, m.Below+1), err)", ""},
	}},
	{"release the loan of a stranded annex", directed(trialFolder, "TestAnAnnexThatAmendsAnUnmirroredBlockIsRestoredAsWholePoints"), []edit{
		{"role/store/loans.go", " || c.BorrowsStranded()", ""},
	}},
	{"cut a restore off at its last block", directed(trialFolder, "TestARestoreFromTheColdStoreDeclaresAFirstLatePointThatNeverReachedIt"), []edit{
		{"storage/backup/restore.go", "p.LateUntil = m.Below,", "p.LateUntil = until,"},
	}},
	{"mirror late points only after a late window", directed(trialFolder, "TestALatePointIsSoonInTheBucketWhateverElseGoesOn/nothing"), []edit{
		{"storage/cold/annexes.go", "k.lateDue = now + k.ages.late", "k.lateDue = now + k.settings.LateWindow"},
	}},
	{"write no manifest during long work", directed(trialFolder, "TestALatePointIsSoonInAManifestWhileASegmentIsReadBackSlowly"), []edit{
		{"storage/cold/keeper.go", "l.Meanwhile = k.publishMeanwhile", ""},
	}},
	{"miss a lost copy of an annex", directed(trialFolder, "TestTheBucketKeepsNoMoreCopiesThanThereAreAnnexesAndReplacesLostOnes"), []edit{
		{"storage/catalog/edit.go", "c.unmirrorAnnexes(names)", ""},
	}},
	{"keep the copies of merged annexes", directed(trialFolder, "TestTheBucketKeepsNoMoreCopiesThanThereAreAnnexesAndReplacesLostOnes"), []edit{
		{"storage/cold/annexes.go", "return k.copyAnnexes((*catalog.Catalog).MergedSinceMirrored)", "return false, nil"},
	}},
	{"strand no annex", directed(trialFolder, "TestARebuiltGroupGetsItsLatePointsBackFromTheBucket/from_nothing"), []edit{
		{"storage/catalog/stranded.go", "slices.Concat(lost.OwnCopies(), lost.Stranded)", "slices.Concat(lost.Copies, lost.Stranded)"},
	}},
	{"take late points while their annexes are stranded", directed(trialFolder, "TestARebuiltGroupGetsItsLatePointsBackFromTheBucket/from_nothing"), []edit{
		{"role/store/late.go", "lacks || m.recovery.HoldsLate(snap)", "lacks"},
	}},
	{"absorb a damaged annex in silence", directed(trialFolder, "TestARebuiltGroupDeclaresAnAnnexThatTheBucketHasLost"), []edit{
		{"storage/cold/absorb.go", "leave(max(copied.From, k.catalog.Below), copied.To)", ""},
	}},
	{"sweep annexes that are being copied", directed("storage/catalog", "TestCopiesOfAnnexesLeaveOutNoPosting"), []edit{
		{"storage/catalog/catalog.go", " || c.Stands(MirroringLate, revision)", ""},
	}},
	{"mirror annexes past a forgotten copy", directed("storage/catalog", "TestCopiesOfAnnexesLeaveOutNoPosting"), []edit{
		{"storage/catalog/annex_mirror.go", " || e.From > c.AnnexesMirrored()", ""},
	}},
}
