package trial

// replicationBugs break the rules of the log, of votes and of last copies.
var replicationBugs = []bug{
	{"acknowledge before the sync", ordinary, []edit{
		{"storage/wal/writer.go", "if !written || !w.survive(file.Sync()) {", "if w.cfg.Runtime.Go(func() { _ = file.Sync() }); !written {"},
	}},
	{"carry on after a failed sync", ordinary.under("failed sync", "power cut of many"), []edit{
		{"storage/wal/writer.go", "if syncErr != nil {", "if syncErr = nil; syncErr != nil {"},
	}},
	{"checkpoint files are not synced", ordinary, []edit{
		{"seam/disk/sealed.go", "errors.Join(w.Flush(), w.sink.file.Sync())", "w.Flush()"},
	}},
	{"an old copy of a disk goes unnoticed", directed(trialFolder, "TestTheStoreThatSharedALastWriteExposesTheOthersOldDisk"), []edit{
		{"replication/consensus/marks.go", "if seen.Boot < m.earlier[0].Boot ||", "if true ||"},
	}},
	{"an emptied disk keeps its identity", ordinary, []edit{
		{"replication/consensus/marks.go", "Disk: h.Runtime.Rand() | 1,", "Disk: uint64(h.Name[len(h.Name)-1]) | uint64(len(h.Name))<<8,"},
	}},
	{"copy the runs of other entries", ordinary, []edit{
		{"replication/consensus/borrow.go", "if stretchOf(cp) != req.stretch {", "if cp.Index != req.Index {"},
	}},
	{"send one flood of messages", ordinary, []edit{
		{"replication/consensus/host.go", "sleep.Wait(tickInterval)",
			"sleep.Wait(tickInterval)\nfor i := 0; n == 400 && i < 6000; i++ {\nh.Endpoint.Send(\"nowhere\", rpc.KindRaft)\n}"},
	}},
	{"skip the entries that were logged at rest", restful, []edit{
		{"replication/consensus/rest.go", "\tr.rester = next\n", "if r.resting() && changed {\nr.applied = r.committed\n}\nr.rester = next\n"},
	}},
	{"take a copy for all that has been logged", restful, []edit{
		{"replication/consensus/copy.go", "\t\tr.checkpointer.adopt(cp)", "r.locked(func() { cp.Index = r.committed })\nr.checkpointer.adopt(cp)"},
	}},
	{"follow a leader of another history", ruinous, []edit{
		{"replication/consensus/lineage.go", "case leader.following == r.lineage.Newest().ID:", "case true:"},
	}},
	{"take a longer log for the same history", ruinous, []edit{
		{"replication/quarantine/account.go", " && a.Lineage.Allows(s) }", " }"},
	}},
	{"release a copy before salvage", ruinous, []edit{
		{"replication/quarantine/review.go", "return c.Account.holds(c.last()) ||", "return true ||"},
	}},
	{"delete a replica that the view no longer names", ruinous, []edit{
		{"replication/consensus/roster.go", "needed[i] = !h.Quarantine.Superfluous(replicas[i].record(quarantine.Doubt{}), view)", "needed[i] = false"},
	}},
	{"delete the replicas of an old disk", ruinous.under("every disk rolled back"), []edit{
		{"replication/consensus/marks.go", "h.setAside(slices.Concat(h.stored, h.Replicas()), quarantine.Doubt{Reason: reason}, ", "h.drop(slices.Concat(h.stored, h.Replicas()), "},
	}},
	{"keep the list of files only in the log", ruinous, []edit{
		{"replication/consensus/checkpoint.go", "if c.listed == note.Checkpoint.Index ||", "if true ||"},
	}},
	{"a log with holes passes for the whole", directed("sim/trial", "TestAHoleThatNoCopyCouldFillIsSalvagedWhenOneReturns"), []edit{
		{"replication/quarantine/entries.go", "if lost == 0 {", "if false {"},
	}},
	{"ignore the routers' last acknowledgments", ruinous, []edit{
		{"replication/consensus/lastack.go", "return lastAck.Index == 0 ||", "return true ||"},
	}},
	{"rebuild from a doubtful copy and declare nothing", ruinous, []edit{
		{"role/control/recover.go", "loss := a.knownLoss(); loss.Needed > 0", "loss := a.knownLoss(); false"},
	}},
	{"salvage forgets the points that were too old", directed("sim/trial", "TestSalvageLeavesOverAPointWhoseTimeHasGoneCold"), []edit{
		{"role/store/recovery/salvage.go", "case point.Repeat, point.Stored:", "case point.Repeat, point.Stored, point.TooOld:"},
	}},
	{"salvage takes closed points for repeats", late, []edit{
		{"role/store/recovery/intake.go", "err = in.post(m, places)", "for _, i := range places {\nin.outcomes[i] = point.Repeat\n}"},
	}},
	{"read from a deposed leader", directed("replication/consensus", "TestALeaderThatIsCutOffConfirmsNoRead"), []edit{
		{"replication/consensus/read.go", "confirmed, c := term == 0,", "confirmed, c := true,"},
	}},
}
