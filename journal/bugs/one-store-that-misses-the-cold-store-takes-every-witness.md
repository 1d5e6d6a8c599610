# One store that missed the cold store took every group's witness

**Found by** the tester who followed the others' leads, a model.

**How it showed.** One of three stores lost its route to the cold store, and died in a power cut 15 s later. The other two, which had always reached it, waited for an operator.

**Cause.** One report of `cold_store_failing` took the cold store off all lists.

**Fix.** Such a store [goes through its peers](../the-cold-store-as-everyones-witness.md), and a group keeps the cold store while enough of them reach it.

**Test.** `TestOneStoreThatMissesTheColdStoreLeavesItAWitness`.

**Cost.** While the cold store is away for all, each exchange also asks the group's other stores, until it is off the lists.
