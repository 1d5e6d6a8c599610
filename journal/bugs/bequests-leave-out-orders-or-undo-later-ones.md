# Bequests leave out orders, or undo later ones

**Found by** a tester of the fixes to recovery, a model.

**How it showed.** After `recover` of control, a returning store undid a shortened retention. Lines with a lost field were refused for good. A delete and a field were forgotten if their nodes had been retired, or had been cured of a fork, and the next field then served the lost one's values. Beside members on empty disks, history expired by an old retention.

**Cause.** The first fix assumed that whoever knows a lost order is silent, then returns and joins, and that no one gives an order in between.

**Fix.** Each order notes, for the unheard nodes, which settings it overrules. All settings come back, and routers refuse nothing for good by them meanwhile. A retired node is still heard. A forked node leaves its bequest in a file of its own. A majority on empty disks counts as unheard, unless most other nodes saw control to its end. A rebuilt group gives control the orders in the manifest that it takes up. Salvage declares the values of a field that was given up, and does not store them.

**Test.** `TestABequestUndoesNoLaterOrder`, `TestALineWithALostFieldIsNotRefusedForGood`, `TestARetiredNodeThatReturnsIsHeard`, `TestAForkedNodeKeepsItsOrdersThroughTheCure`, `TestMembersOnEmptyDisksVouchForNoOrder`, `TestOrdersThatOnlyTheBucketKnowsComeBack`, `TestValuesOfAFieldThatWasGivenUpAreNotSalvagedAsAnothers`.

**Cost, and what is left.** While orders are in doubt, a line with a mistaken field or tag, or one that is too old, gets a 503. A delete that is found after other edits have begun is listed as failed and not carried out, since summaries cannot tell what those edits stored. Orders that only a router knows, or that are found after `recover --accept-loss`, are not taken back.
