# Revoking through a router on the leader's host fails

**Found by** a tester of the fixes to revocations, a model.

**How it shows.** `revoke` names the host of control's leader, and goes through a router on that host. It gets a 503 for 30 s, and a repeat then works. The host is shut out meanwhile.

**Cause.** The other members shut out the whole host, and so the router that has yet to repeat the order to the new leader. Another router works at once.

**Fix.** Such a router refuses with a 409 before anything is shut out, since no answer could reach it afterwards. The command then turns to control's other members, if its `--url` names the host.

**Test.** `test/fixed/revoke-through-a-router-on-the-leaders-host-fails.py`.
