# A trial failed on a doubt that its own rule excuses

**Found by** the simulator, with seed 1, after a change to the routers had shifted its timing.

**How it showed.** A group declared the times of a former leader's last entries, and the trial's operator never accepted that.

**Cause.** The fault was the trial's. It took a store that was up, but had yet to start its replicas, for no member. So that store was not counted as exposed by an election which the trial itself had judged unsafe.

**Fix.** A store stays a member while its view names it and it has the group's files. Every acknowledged point is still owed. The seed passes with only this change.

**Again, at seed 507200014.** That store's replica had no checkpoint yet, and so no file to tell by. The trial now also asks the node whether it has started its replicas.
