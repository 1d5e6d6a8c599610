# Two checks of the simulator lagged behind fixes

**Found by** fresh seeds. Neither was a bug of the product.

**A register's energy.** The editors' values leap at nearly every reading, and a leap now depends on all earlier breaks. Their checker had the older rule, so half of the seeds with edits failed.
Their register now has a slack so large that no rise is a leap. The check stays exact, and also covers falls and small resets. Leaps are left to the tests of `internal/role/query`.

**Points before `retained_from`.** After a retention is lengthened, an answer may have such points from the groups that kept them. The ledger called them invented.
It first allowed any of them. It now requires each that its own group has not expired, and forbids the others. With no longer retention it forbids all.

**Not taken.** Bounding the energy of a bucket with a leap would have left almost nothing exact.
