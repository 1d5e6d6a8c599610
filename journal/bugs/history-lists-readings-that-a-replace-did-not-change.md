# History listed cold readings that a replace did not change

**Found by** the tester who worked as a metering engineer, a model.

**How it showed.** Readings were imported, the field got a kind, and the same file came again with `--replace`. Each bucket then had a row of history whose `old` equalled its `new`.

**Cause.** Values that only change places leave a summary as it was, so a change of the bucket's flow counted as a correction. But a flow also changes when the kind does.

**Fix.** Whole flows are compared only if both were made by the same quantity. Otherwise only the readings that both keep are. Dropping every row with equal figures was rejected, since it would hide a true swap that changes a bill.

Rows that were recorded before stay, since nothing tells them from such swaps. So a row still comes if a change of a kind's `rate`, `slack` or `modulus` changes what the bucket counts.

**Test.** `TestAReplaceAfterAChangeOfKindListsOnlyTheReadingsThatItChanged`.
