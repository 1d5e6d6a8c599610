# Two checks of the simulator lagged behind fixes

**Found by** fresh seeds. Neither failure was a bug of the product.

**A register's energy.** The editors' values leap at nearly every reading, and a leap now depends on all earlier breaks. Their checker had the older rule, so half of the seeds with edits failed.
Their register was first given a slack so large that no rise is a leap. It has none again, and the checker follows every history that a read may have seen.
A row that is not `estimated` must be exact. So must about 39 in 40 of the others in the simulator. The rest follow too many changes in doubt, and are only bounded.
That check at once found a bug: a leap before the range was counted in full though it was a return, so a later return was missed. [It is fixed](return-within-a-cold-bucket-counts-the-register-as-energy.md).

**Points before `retained_from`.** After a retention is lengthened, an answer may have such points from the groups that kept them. The ledger called them invented.
It first allowed any of them. It now requires each that its own group has not expired, and forbids the others. With no longer retention it forbids all.
