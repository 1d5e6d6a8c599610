# Reads are short while all who saw the disks get further are away

**Found by** reading the promises, which leave it out. The fixer of declared losses, a model, showed it on real processes. It has no fix.

**How it showed.** Every disk but one store's went back by 3 s, and that store stayed away. A complete answer lacked 1,500 of 2,500 acknowledged points. With that store up, no complete answer lacked any.

**Why there is no fix.** Take a second history, in which the power fails at the moment of the copies, and that store never starts again. Every disk in reach, the bucket and every message are the same in both.
The second is an ordinary fault, after which the cluster must serve (`TestAPowerCutThatKillsOneStoreNeedsNoOperator`). So it serves in the first too.

More witnesses only raise the number of disks that it takes. The bucket already exposes a rollback past a manifest. A record there for every write would make writes wait for the cold store, and it can be put back too.

**What could be fixed.** The loss has to show once an observer returns. It [did not always](a-new-boot-hides-an-old-disk-from-its-observer.md).

**Test.** `test/known/reads-are-short-while-all-who-saw-more-are-away.py` is expected to fail.

**Since then.** The cluster still cannot know, but [its answers now say so](../doubts.md), and the tests demand that.
