package trial

// orderBugs break the record of orders.
var orderBugs = []bug{
	{"an edit takes effect before it is on record", directed(trialFolder, "TestOnlyCuresActWhileTheBucketIsAway"), []edit{
		{"role/control/record.go", "return o.Edit != nil || needsRecord", "return needsRecord"},
	}},
	{"control carries out a withdrawn attempt", directed(trialFolder, "TestARefusedOrderStaysUndone"), []edit{
		{"data/cluster/orders.go", "return r.ID == ticket.Call", "return false"},
	}},
	{"an order follows a move that a survivor cannot find", directed(trialFolder, "TestOrdersWaitUntilEverySurvivorWouldFindAMovedRecord"), []edit{
		{"data/cluster/record.go", "return !f.Saved", "return false"},
	}},
	{"a copy uploads what a later delete has erased", directed(trialFolder, "TestDisksFromBeforeADeleteUploadNoPointsUntilItIsDropped"), []edit{
		{"storage/objstore/lacked_deletes.go", "if deletes && !passed", "if false && deletes && !passed"},
	}},
	{"a sweep frees the name of a recent upload", directed(trialFolder, "TestAnAnsweredUploadThatComesAgainLeavesNoErasedValue"), []edit{
		{"storage/cold/replays.go", "o.Revision >= s.replays.below && s.guards(o)", "o.Revision >= s.replays.below && false"},
	}},
	{"a leader takes its predecessor's entry for a copy's", directed(trialFolder, "TestALeaderThatDiesWithinAnOrderNeedsNoOperator"), []edit{
		{"role/control/record.go", "len(entries) == 1 && own(entries[0])", "len(entries) == 1 && own(entries[0]) && entries[0].Blank()"},
	}},
	{"a rebuilt group resumes a manifest with a dropped delete", directed(trialFolder, "TestARebuiltGroupResumesNoManifestWithADroppedDelete"), []edit{
		{"storage/cold/dropped.go", "return p != nil && record", "return false && record"},
	}},
}
