# Revoking through a router on the leader's host fails

**Found by** a tester of the fixes to revocations, a model. It is open, and has had no attempt.

**How it shows.** `revoke` names the host of control's leader, and goes through a router on that host. It gets a 503 for 30 s, and a repeat then works. The host is shut out meanwhile.

**Cause.** The other members shut out the whole host, and so the router that has yet to repeat the order to the new leader. Another router works at once.

**Test.** `test/known/revoke-through-a-router-on-the-leaders-host-fails.py`, which is expected to fail.
