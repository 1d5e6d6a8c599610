# `revoke` called a group's last copies retiring, and said to empty their folders

**Found by** the tester of a secure cluster, a model.

**How it showed.** The hosts of one group's three stores were revoked. Each was "retiring", and could "return with an empty folder". After that advice no copy was left.

**Cause.** The check for retiring counted the stores that remain, and not whether a majority is left to copy from. The advice had no condition.

**Fix.** A node is retired only if each of its groups keeps a majority that is up and not revoked. The command says to keep every folder: that of a retiring node until it is retired.
It still revokes at once, since a leak is worse than an outage.

**Test.** `TestRevokingRetiresNoStoreWhoseGroupHasNoMajorityLeft`, on real processes. It fails without the fix.

**Cost.** None.
