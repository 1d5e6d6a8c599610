# The cure for a leak failed when the leaked host led control

**Found by** the tester of a secure cluster, a model.

**How it showed.** After the admin token was replaced on the honest hosts, every `revoke` ended in a 403, and each try handed the new token to the leaked host.

**Cause.** An order goes to control's leader with its token, and the leader checks that against its own, old, list.

**Fix.** An order to revoke goes only to nodes that the view shows on other hosts. A member that gets it while its leader is on a revoked host checks that control keeps its majority, and then refuses
that host's certificate for 30 s on its own. The members elect another leader, which commits the order. This needs no help from the leaked host, which asking it to hand over would.
The manual now says to send no other admin command between the two steps.

**Test.** `TestAHostThatLeadsControlIsRevokedWithoutSeeingTheNewToken`, on real processes. It fails without the fix.

**Cost.** An election of control's leader, in that case alone.
