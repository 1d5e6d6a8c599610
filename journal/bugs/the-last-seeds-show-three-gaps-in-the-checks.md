# The last seeds show three gaps in the checks

**Found by** new seeds of the simulator, at `3a79cf23` and `61478db5`. None was a bug of the product.

**A leap after a doubling.** The manual now calls a rise a leap if the step before it doubled the register. The editors' checker had the older rule, and seeds 10070000049, 10070000075, 10570000163 and 10320000225 failed. It has the new rule, as exactly, and they pass.

**A purge in a bucket that was put back.** The trial requires that such a bucket keep every summary that only it has. In seed 10070000053 a delete had erased that meter's past, and its purge rightly removed them.
The check now leaves out the rows whose meter and time a delete has named.

**Energy after a known loss. This gap is open.** In seed 13070000062 a lost majority undid a correction, and the loss was declared. An energy query of later time looked back over that span, found a return there, and said `estimated`, as the manual has it.
The checker still reckons with the corrected values, so a rare ruinous seed with edits fails. That seed also fails with the energy code of `92b87c6e`.

Seeds 10311000117 and 11070000249 end with a `conflict` that is [a known issue](an-import-is-in-conflict-with-its-own-hot-rows.md). The first was traced then, and the second [later](five-seeds-and-one-value-too-many.md#the-conflict).
