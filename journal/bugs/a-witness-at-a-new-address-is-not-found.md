# A witness at a new address was not found after a power cut

**Found by** the tester of replication, a model.

**How it showed.** A power cut killed one of control's members, and the router came back at another address. Control waited for proof.

**Cause.** Witnesses were called at the view's addresses, which only a working control can change.

**Fix.** While control is not at work, its members take the addresses of moved nodes from the reports that those bring. A witness checks its name in each call.

**Test.** `TestAWitnessAtANewAddressIsFoundAfterAPowerCut`, which fails without the fix.

**Cost.** Members decode reports while control is down.
