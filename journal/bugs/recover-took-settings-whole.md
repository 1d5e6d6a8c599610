# `recover` took an order's settings whole

**Found by** the tester of the operator's tools, a model. An operator dropped `load=energy` and took a later order about another field. `load` became an energy all the same, and an hour of 2 kWh read as 120. And two changes of one field's kind could not both be taken, which showed only after the roll call.

**Cause.** An order has each changed setting whole, so a map of kinds brought all earlier changes with it. The sum of the taken orders was then checked as one change, which cannot both declare a kind and replace it.

**Fix.** Each order is compared with the settings that its history had before it, and only the difference is applied, through `SetKinds` and the checks of a live request. The listing shows that difference. A field is refused if one before it is dropped, since points have their fields by place. A choice is tried before the roll call.

The first design compared each order with the one before it in the record. But the advice after a drop is to give the order again, and that repeat then showed no difference. So the comparison leaves out what a seal in between has dropped. Recording the former values in new orders would have been exact, but the records of earlier releases would still have needed the comparison.

Lists of tags and measurements are still taken whole, since the admin gave them whole.

**Test.** `TestATakenOrderMakesOnlyItsOwnChange`, `TestARecoveryTakesEachChangeOfKindByItself`.

**Cost.** None in format. A kind that an earlier release's recovery carried out stays until it is set again.
