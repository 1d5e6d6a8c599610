# A backup did not try the other router

**Found by** a tester of the fixes to tickets, a model. `c330190e` has it too.

**How it showed.** With two routers in `--url`, of which one had just been cut off from control, half of all backups exited 1. Nothing was lost.

**Cause.** That router takes 5 s to refuse, which was all the time that a command had for its retries.

**Fix.** Every managing command has 5 s for each router that it is given, up to 30 s.

**Test.** `TestACommandOutwaitsARouterThatIsSlowToRefuse`.

**Cost.** With several routers that are all down, a command takes that much longer to say so.
