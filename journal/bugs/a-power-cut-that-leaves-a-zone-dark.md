# A power cut that left a zone dark stopped groups with two witnesses

**Found by** the tester of replication, a model.

**How it showed.** All nodes lost power, and one zone of three stayed away. Groups that kept a majority waited for proof.

**Cause.** Either of two witnesses can store a record, so a proof needs both. The planner took two for enough, and stopped there if the third shared a group with one of them.

**Fix.** It is fixed only in part. A group now gets a witness in each zone that has a node outside it. The manual and the Kubernetes manifest have a router in each zone.

**Test.** `TestEachZoneGetsAWitnessEvenIfTwoOfThemShareAGroup`, which fails without the fix, and `TestAPowerCutThatLeavesAZoneDarkNeedsNoOperatorIfEachZoneCanHaveAWitness`.

**Cost.** In a small cluster with zones, the loss of all three stores of one group at once can stop another group, if they are its member and two of its witnesses.

**What is left.** Three stores in zones a, b and c, with other nodes only in a and b, still wait. Let zone b be cut off, and a and c go on. Then let zone a go dark, and the store in c return on an old disk.
No living node differs from a cluster that never went on. So either the loss of b waits, or this does. The model fails in that way if one of two witnesses is read, or if a member counts its own node.
`TestWhichSurvivorsOfAPowerCutCanRuleOutALostWrite` has the model reach a state with a committed write in which every survivor is as it was at the start, so no other rule can help. It does so too if the third zone's member is a witness, with or without the cold store.
Control waits in the same way with four or five stores, since one zone then has a single node. With six it does not. `test/fixed/power-cut-that-takes-one-zone-stops-groups-with-two-witnesses.py` shows the wait, and is expected to fail.

The cold store could be the third witness, and the model then finds no such state. But the plain loss of a zone would then stop the cluster if the cold store was in it. That is the likelier fault, and it stops nothing today.

**Since fixed,** by [a trade with the cold store](../a-live-majority.md).
