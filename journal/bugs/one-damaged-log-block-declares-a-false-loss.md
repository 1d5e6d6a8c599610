# One damaged block of a log declared a false loss

**Found by** the tester of replication, a model.

**How it showed.** A deposed leader's log was damaged just where its last entry had been replaced. Reads said `lost` for good, though two replicas were sound.

**Cause.** The copy still showed the replaced entry, below a commit index from after the damage. If the damage hid no more than had been replaced, the copy even passed for whole.

**Fix.** A damaged copy shows no loss by entries that a leader replaced whose term its replica had reached, if the group has committed as far and lists the copy's later leaders. A loss that was declared for such a copy closes by itself.
If a term begins after damage with no leadership's entry, the entry before it is dropped, which leaves a hole.

**Test.** `TestDamageThatHidesTheReplacementOfAnEntryIsNoLoss`, which fails without the fix, and cases in `TestVerdictsOnACopy`.

**Cost.** None.

**Not taken.** Trusting only the checkpoint of a copy with a hole would also have hidden true losses.
