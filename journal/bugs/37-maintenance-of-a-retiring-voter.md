# `maintenance` let a retiring store stop, though its group needed its vote

**Found by** the tester of the operator's tools, a model.

**Cause.** The check counted only the members that are to stay. One that is leaving votes until its successor does.

**Fix.** A group must keep a majority both of those that stay and of those that vote now. A silent member is taken to vote.

**Test.** `TestMaintenanceIsRefusedToARetiringStoreWhoseVoteIsNeeded` in the simulator. It fails without the fix.

**Cost.** None.
