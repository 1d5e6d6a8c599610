# A store that lost only its link to control refused its groups' writes

**Found by** two models: the tester of control and recovery, and the one who checked the record on 68 stores.

**How it showed.** From about 8 s after the cut, the groups that the store led answered `scheme_unsure`. The autopilot then moved more meters to them.

**Cause.** The store turned to pledges, and needed its own. That rises only when another node asks, as a guard against one fast clock, and no other node had a reason to ask.
Control called the store down, left it the lead, and had no report of those groups' load, so they looked idle.

**Fix.** The answer to a request for a pledge now names the horizon in the answerer's view. A store that sees a later one than its own follows that peer, as it would a deputy, until its reports reach control again.
The guard on its own pledge stays. Control gives a group another leader if the preferred one is down, nobody else says that it leads, and another member still has a leader.

**Not taken.** Pulling every peer's view in each round would double the messages while all of control is down. Pulling only when the horizon is overdue would leave it up to 2 s stale, too little for points from fast clocks.

**Test.** `TestAStoreThatIsCutOffFromControlRefusesNoWriteAndGivesUpWhatItLeads` in the simulator. It fails without the fix.

**Cost.** One more field in a JSON answer, which older programs ignore and leave out.
