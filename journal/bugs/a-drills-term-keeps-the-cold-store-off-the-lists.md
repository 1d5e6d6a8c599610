# A drill's term kept the cold store off the lists of witnesses

**Found by** seed 139 of `TestPromisesHoldUnderFaults`, at `4694663c`: the cluster had not settled a minute after the faults. Nothing was lost.

**Cause.** The cold store's registers had term 4, evidently from a drill on copied disks, while the real groups led in term 3. A short failure took the cold store off their lists. To put it back, a leader first offers it a record, which it refused for its term.
A leader takes a later term when a record is outranked. But the present witnesses had stored this one, so it counted as stored, and the leader waited for good.

**A wrong guess** was that the offer had been lost. Offering again every 10 s changed nothing.

**Fix.** A leader that is about to list the cold store takes the term that it finds there, if that is later. That costs the group one election. A copy's record of the same term is not handled.

**Test.** That seed fails without the fix. There is no scripted test, so another change to the servers can hide the case.
