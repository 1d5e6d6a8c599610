# A drill with fast clocks left a loan for years

**Found by** the tester of the fixes to restores, a model. It came with [the loans](69-restore-from-a-running-cluster.md).

**How it showed.** A drill whose clocks were two years ahead was thrown away half restored. Its loan ran for 17,030 hours, in which the source would have deleted none of those objects, expired or not.

**Cause.** The borrower dated the loan, and the source believed it.

**Fix.** The source replaces a loan that is dated over 36 hours ahead by one for 30 hours of its own time. A drill that lives on renews it as before. If the bucket is full, the old one stays until there is room.

**Tests.** The borrower's clock is a month fast in `TestALoanKeepsExpiredSegmentsForAsLongAsItIsRenewed` and `TestPruningKeepsWhatARestoredClusterBorrows`. Both fail without the fix. On real processes the loan now runs for 30 hours.

**Failed attempt.** Dating loans by the borrower's cluster time alone passed those tests, where one store's clock is fast. On real processes it changed nothing, since a new cluster's time is that of its clocks.
