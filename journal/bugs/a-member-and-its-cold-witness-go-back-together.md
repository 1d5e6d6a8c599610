# A member and its cold witness went back together

**Found by** the author of [doubts](../doubts.md), a model. It was a row among the cases outside the promises.

**How it showed.** In a cluster of three nodes, one was cut off while the others took a write. One of those then went back together with the cold store, its witness, and the other stayed away. Reads lacked the write, and had no doubt.
One snapshot does that if a member's machine also has the cold store.

**Cause.** A witness counts as up to date unless it has restarted, and S3 tells of no starts. So the bucket always counted.

**Fix.** It never counts. A proof that rests on it is shaky, so reads are `unverified` until the third member has answered or is replaced. The survivors [cannot tell](../no-fix.md#orders-witnesses-and-recovery) this from a plain restart, so no narrower rule exists.

A shaky proof raises the term. A starting replica turns to its witnesses after only 0.1 s, so a peer that was merely busy would have cost an election at each restart. Such a proof is now taken only once that peer has had its full 0.5 s.

**Test.** `TestAMemberAndAColdWitnessThatGoBackTogetherHaveADoubtUntilTheThirdReturns`, with a planted bug. It used to pin the silence, and now demands the doubt and its end.

**Cost.** Only where the cold store is a witness, as with three nodes and no router apart. If a node restarts while another is away, reads are `unverified` until that is back or replaced, as they already were after a power cut of both. A backup from then restores with a loss that is not proven.
By the timeouts, that group resumes 0.2 s later, or up to 0.9 s if the absent node's machine does not answer. This was judged too dear before. But the other side of that trade is a wrong answer that calls itself complete.
