# A long timeline made every backup unrestorable

**Found by** the tester of the operator's tools, a model. With 2,000 partitions and 300 schemes, `backup` and `check-cold` exited 0, and `restore` got a 400.

**Cause.** `restore` posted the whole timeline in one request, to a route that took 4 MiB. Behind that stood limits of 128 MiB on a message and 64 MiB on a manifest, while a cluster may hold a timeline of 256 MiB.

**Fix.** The timeline goes in pieces, each an entry of control's log. They wait in the state machine, and one small update takes them whole, so no node sees a part. The route takes what a message does, for the sake of one large scheme. A manifest may have 2 GiB.

**Test.** `TestATimelineLargerThanARequestIsRestored`. `TestARestoredClusterListsTheFoldedSchemesOrSaysThatItCannot` cuts all power while the pieces come.

**Cost.** A new kind of entry in control's log, under cluster format 2. `restore` and the nodes must both be of this release.

**Also tried.** Raising the route's limit alone passed the script. It would have sent the whole timeline ten times a second while the groups loaded, and then as one entry within 2 s.
