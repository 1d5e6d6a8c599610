# The last seeds show three gaps in the checks

**Found by** new seeds of the simulator, at `3a79cf23` and `61478db5`. None was a bug of the product.

**A leap after a doubling.** The manual now calls a rise a leap if the step before it doubled the register. The editors' checker had the older rule, and seeds 10070000049, 10070000075 and 10570000163 failed. It has the new rule, as exactly, and they pass.

**A purge in a bucket that was put back.** The trial requires that such a bucket keep every summary that only it has. In seed 10070000053 a delete had erased that meter's past, and its purge rightly removed them.
The check now leaves out the rows whose meter and time a delete has named.

**Energy after a known loss. This gap is open.** In seed 13070000062 a lost majority undid a correction, and the loss was declared. An energy query of later time looked back over that span, found a return there, and said `estimated`, as the manual has it.
The checker still reckons with the corrected values, so a rare ruinous seed with edits fails. That seed also fails with the energy code of `92b87c6e`.
