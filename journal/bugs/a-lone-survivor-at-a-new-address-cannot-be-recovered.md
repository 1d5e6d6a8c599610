# A lone survivor at a new address cannot be recovered

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** The only disk that was left started at a new address. `recover` said that it reached no store.

**Cause.** The recovery asked every node, itself too, at the address on record, which only a working control changes.

**Fix.** It uses the addresses at which members answer and from which nodes report, if their disks are the recorded ones.

**Test.** `TestALoneSurvivorIsRecoveredAtANewAddress`.

**Cost, and what is left.** None.
