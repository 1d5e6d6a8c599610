package trial

// coldBugs break the rules of the cold tier and of backups.
var coldBugs = []bug{
	{"hand over time that is still open", ordinary, []edit{
		{"storage/cold/upload.go", "min(DueBelow(k.settings, k.group.Aged()), c.Sealed, k.group.AwaitedFrom())", "k.ripe(k.settings.HotRetention/2, 1<<62)"},
		{"storage/catalog/edit.go", "c.Blocks, c.Below = slices.Concat(cut,", "c.Sealed = max(c.Sealed, e.To)\nc.Blocks, c.Below = slices.Concat(cut,"},
	}},
	{"sweep an upload in progress", ordinary, []edit{
		{"storage/cold/sweep.go", "if !c.Committed(o.Stamp) {\n\t\treturn o.Until < c.RetainedFrom\n\t}\n\treturn !c.Uploads(o.Revision) &&", "return"},
	}},
	{"adopt a manifest that the log did not commit", ordinary.under("drill on copied disks", "kill"), []edit{
		{"role/store/cold.go", "return m.group().RebuiltAt", "return m.store.rt.Now() - int64(m.store.rt.Elapsed())"},
	}},
	{"delete while a rival runs", directed("storage/cold", "TestACloneWithShorterRetentionsDeletesNothingOfTheOriginals"), []edit{
		{"storage/cold/sweep.go", "return v.contested || ", "return "},
	}},
	{"delete inherited objects without a wait", directed("storage/cold", "TestACloneWithShorterRetentionsDeletesNothingOfTheOriginals"), []edit{
		{"storage/cold/sweep.go", " || !v.settled && !v.tier.signed(o.Writer)", ""},
	}},
	{"write to a bucket without the mark", ordinary.under("empty bucket", "busy store"), []edit{
		{"storage/cold/mark.go", "return err == nil, err", "return true, nil"},
	}},
	{"sweep a bucket that lacks the replacement", ordinary, []edit{
		{"storage/cold/sweep.go", "replaced := o.Revision > v.unsoundFrom", "replaced := true"},
	}},
	{"take a borrowed block for one that is on the disk", ordinary, []edit{
		{"role/store/borrow.go", "b.owing = len(saved.Copies) > 0", "b.owing = false"},
	}},
	{"prune what a backup needs", ordinary, []edit{
		{"storage/backup/prune.go", "needed[name] = true", "needed[name] = false"},
	}},
	{"record a part whose draft is gone", directed("storage/backup", "TestNoBackupIsRecordedWithoutWhatAnotherHasPruned"), []edit{
		{"storage/backup/drafts.go", "return []string{part.Draft}", "return nil"},
	}},
	{"a backup lacks the open window", ordinary, []edit{
		{"storage/backup/job.go", "point.Selector{From: sealed, To: math.MaxInt64, Fields: fields}", "point.Selector{From: sealed, To: min(sealed, math.MaxInt64)}"},
	}},
}
