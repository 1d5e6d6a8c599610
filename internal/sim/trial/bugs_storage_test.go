package trial

// storageBugs break the rules of the hot tier and its catalog.
var storageBugs = []bug{
	{"drop before the cold commit", ordinary, []edit{
		{"storage/catalog/edit.go", "c.Intents = append(c.Intents,", "c.raiseBelow(e.To)\nc.Intents = append(c.Intents,"},
	}},
	{"a merge drops every block that overlaps it", directed("storage/hot", "TestChangingTheRetentionLosesNoPoint/60_s_to_160"), []edit{
		{"storage/hot/sealed/plan.go", "return s.mergeOf(v, from, from+span, rest[:within])", "b := s.mergeOf(v, from, from+span, rest[:within])\n" +
			"if b != nil && within < len(rest) && rest[within].From < b.to {\nb.edit.Inputs = append(b.edit.Inputs, rest[within].Name)\n}\nreturn b"},
		{"storage/catalog/edit.go", "merged.Points < least || ", ""},
		{"storage/hot/sealed/follow.go", "ready && !st.accounted(c.Below)", "false"},
	}},
	{"drop the window before the block is here", ordinary, []edit{
		{"storage/hot/sealed/follow.go", "min(st.from, c.Sealed)", "c.Sealed"},
	}},
	{"drop a merge's inputs before its output is here", ordinary.under(changedSpans), []edit{
		{"storage/hot/sealed/follow.go", "case st.to <= sealed:\n\t\t\tblocks = append(blocks, st.own...)", "case st.to <= sealed:"},
	}},
	{"seal time that is still open", ordinary, []edit{
		{"storage/hot/sealed/plan.go", "s.cfg.Window.Floor()-limits.delay(0, s.cfg.Turn)", "s.cfg.Window.Floor()+limits.Spans[0]"},
		{"storage/catalog/seal.go", "if e.To > floor {", "if false {"},
	}},
	{"an early block hides the late points too", ordinary, []edit{
		{"storage/hot/window/early.go", "add(part{r, c.sealed, min(r.lateBelow, c.early)})", ""},
	}},
	{"a run goes while it has late points", ordinary, []edit{
		{"storage/hot/window/early.go", " || c.sealed < r.lateBelow && r.Overlaps(c.sealed, r.lateBelow)", ""},
	}},
	{"compare late points without the added fields of the postings ahead", ordinary, []edit{
		{"storage/hot/annex/compare.go", ", mostFields(files))", ")"},
	}},
	{"a repeat is not looked for in early blocks", ordinary, []edit{
		{"storage/hot/window/search.go", "if len(sel.Meters) > 0 {", "if false {"},
	}},
	{"a layer takes a point that gained a field", ordinary, []edit{
		{"storage/hot/window/suspects.go", "if time < a.lateBelow {", "if false {"},
	}},
	{"an early block takes late points and does not say so", ordinary, []edit{
		{"storage/hot/window/early.go", "return r.lateBelow <= from", "return true"},
	}},
	{"a replica that missed a cut takes its points for late", directed("storage/hot", "TestEachPointIsReadOnceWhereverAReplicaFlushed"), []edit{
		{"storage/hot/window/early.go", "		w.Overlap(cut)\n", ""},
	}},
	{"an early block is read before its points are flushed", directed("storage/hot", "TestEachPointIsReadOnceWhereverAReplicaFlushed"), []edit{
		{"storage/hot/sealed/follow.go", " || named.To > flushed", ""},
	}},
	{"a mixed block is taken for exact", directed("storage/hot", "TestEachPointIsReadOnceWhereverAReplicaFlushed"), []edit{
		{"storage/hot/sealed/follow.go", "if named.Mixed {", "if false {"},
	}},
	{"a seal overlooks an early block", directed("storage/catalog", "TestASpanIsClosedOnlyWithAllItsEarlyBlocks"), []edit{
		{"storage/catalog/seal.go", " || !slices.Equal(Names(early), e.Inputs)", ""},
	}},
	{"a merge leaves a layer out", directed("storage/catalog", "TestASpanIsClosedOnlyWithAllItsEarlyBlocks"), []edit{
		{"storage/catalog/edit.go", "return !slices.Contains(e.Inputs, b.Name)", "return false"},
	}},
	{"the copy of a layer replaces that of its block", directed("storage/catalog", "TestTheMirrorHoldsOnTimePointsBeforeTheirTimeCloses"), []edit{
		{"storage/catalog/mirror.go", " && c.live(old.Name) < 0", ""},
	}},
	{"a late point is not compared with the blocks", directed("storage/hot", "TestLatePointsAgreeWithAPlainMapWhateverBefallsTheReplicas"), []edit{
		{"storage/hot/annex/lookup.go", "return c.take(m, series) || steps[m] > 0", "return true"},
	}},
	{"a checkpoint does not write an added layer", directed("storage/hot", "TestLayersThatAnEarlierReleaseAddedAreReplayedOnceAndFolded"), []edit{
		{"storage/hot/sealed/legacy.go", "s.unwritten[b.Name] = bodies[i]", ""},
	}},
	{"a later loss leaves out what salvage had added", directed("sim/trial", "TestPointsThatWereAddedAndThenRolledBackAreDeclared"), []edit{
		{"role/store/recovery.go", "Final: m.Catalog().Below", "Final: m.engine.Floor()"},
	}},
	{"cold history that comes back excuses an earlier loss", directed("sim/trial", "TestColdHistoryThatComesBackHidesNoEarlierLoss"), []edit{
		{"role/store/recovery/reclaim.go", "min(below, c.LostAncestry.WholeBelow(loss.Shown))", "min(below)"},
	}},
	{"a loss leaves out late points", directed("sim/trial", "TestALatePointThatIsRolledBackIsDeclared"), []edit{
		{"replication/consensus/lastack.go", "len(r.lineage)-1)].Final", "len(r.lineage)-1)].Floor"},
	}},
	{"salvage passes over a copy's annexes", directed("sim/trial", "TestLatePointsThatOnlyACopyHoldsAreSalvaged/from_its_checkpoint"), []edit{
		{"role/store/recovery/salvage.go", "err == nil && c.Below < from", "false"},
	}},
	{"salvage passes over a copy's postings", directed("sim/trial", "TestLatePointsThatOnlyACopyHoldsAreSalvaged/from_its_log"), []edit{
		{"role/store/recovery/replay.go", "void != nil && r.exact && r.fromState", "true"},
	}},
	{"salvage stores a void posting", directed("sim/trial", "TestSalvageStoresNothingOfAVoidPosting"), []edit{
		{"role/store/recovery/replay.go", " || void != nil && r.exact && r.fromState", ""},
	}},
	{"an addition overlooks another", directed("storage/hot", "TestLayersThatAnEarlierReleaseAddedAreReplayedOnceAndFolded"), []edit{
		{"storage/catalog/legacy_added.go", " || !slices.Equal(Names(c.BlocksIn(e.From, e.To)), e.Inputs)", ""},
	}},
	{"store a resent point again", ordinary, []edit{
		{"storage/hot/window/load.go", "w.blindBelow = v.filesBelow", "if v != nil {\nreturn\n}"},
	}},
	{"a replica takes the leader's numbers for its own", ordinary, []edit{
		{"storage/hot/window/numbers.go", "	case t.identity:", "	case max(identity, 1):"},
	}},
	{"a replica keeps what the numbers of a former leader stood for", ordinary, []edit{
		{"storage/hot/window/numbers.go", "			f.reset(identity, 0)", "			f.identity = identity"},
	}},
	{"a request that was refused is taken for a repeat", directed("role/store", "TestOnlyAParcelThatWasAcceptedStaysOutOfTheLog"), []edit{
		{"role/store/replays.go", "len(outcomes) > 0 && !allAccepted", "false && !allAccepted"},
	}},
	{"a thinned table forgets its meters' times", ordinary, []edit{
		{"storage/hot/window/meters/thin.go", "*t.next.states.At(renumbered) = *s", "if s != nil {\n*t.next.states.At(renumbered) = state{until: 1}\ncontinue\n}"},
	}},
	{"a late point is not compared with the leader's own postings", directed("storage/hot", "TestBacklogsThatAreSentAgainAgreeWithAPlainMap"), []edit{
		{"storage/hot/annex/lookup.go", "return from < c.seenBelow[m]", "return from < 0"},
	}},
	{"a late point leaves its panel's slot empty", directed("storage/hot/window", "TestAnOutageTakesLittleMemoryAndItsBacklogReadsNoFile"), []edit{
		{"storage/hot/window/meters/panels.go", "\t*word &^= bit\n", ""},
	}},
	{"a flush leaves the bounds of filed times as they were", ordinary, []edit{
		{"storage/hot/window/checkpoint.go", "\t\tw.markFiled()\n", ""},
	}},
	{"a late point leaves its gap open", ordinary, []edit{
		{"storage/hot/window/meters/history.go", "\t*word &^= bit\n", ""},
	}},
	{"serve a block that fails its checksum", ordinary.under("damaged file", "cold store trouble"), []edit{
		{"storage/block/format.go", " || binary.LittleEndian.Uint32(page[size:]) != Checksum(page[:size], offset)", ""},
	}},
	{"commit a block that only the leader has", directed("storage/hot", "TestABlockThatOnlyTheLeaderHasIsNotCommitted"), []edit{
		{"storage/hot/sealed/lane.go", "err == nil && !l.cfg.Group.HeldByMajority(names)", "false"},
	}},
	{"give up blocks for ones with fewer points", directed("storage/hot", "TestABlockWithPointsThatTheCatalogLacksIsKept"), []edit{
		{"storage/hot/sealed/follow.go", "ready && !st.accounted(c.Below)", "false"},
	}},
	{"never build a lost block again", directed("storage/hot", "TestACommittedBlockThatNoReplicaHasIsMadeAgain"), []edit{
		{"storage/hot/sealed/lane.go", "b = l.planAgain(v, lacked)", ""},
	}},
	{"count blocks as mirrored before they are", directed("storage/catalog", "TestTheMirrorAlwaysHoldsAllThePointsBelowItsBound"), []edit{
		{"storage/catalog/mirror.go", "whole = min(whole, from)", "whole = max(whole, from)"},
	}},
	{"an intent outlives its leader", directed("storage/catalog", "TestAnIntentOutlivesOtherTasksEditsAndEndsWithItsLeader"), []edit{
		{"storage/catalog/edit.go", "if e.Writer != c.Stamp().Writer {", "if false {"},
	}},
	{"a merge of inputs that are not live", directed("storage/catalog", "TestAnEditNeedsLiveInputsAndAllTheirPoints"), []edit{
		{"storage/catalog/edit.go", " || !slices.Equal(Names(c.Blocks[first:end]), e.Inputs)", ""},
	}},
	{"a handover that is not counted", directed("storage/catalog", "TestAnEditNeedsLiveInputsAndAllTheirPoints"), []edit{
		{"storage/catalog/edit.go", "ofBlocks < least || ", ""},
	}},
}
