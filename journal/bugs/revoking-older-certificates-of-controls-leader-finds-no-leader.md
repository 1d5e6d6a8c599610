# Revoking the older certificates of control's leader found no leader

**Found by** a fixer of revocations, a model, while writing another test.

**How it showed.** `POST /v1/revoke` named the host that led control, with an `issued_before` older than its present certificate. Every attempt got a 503, "it has no leader".

**Cause.** The order never goes to a host that it names. The other members shut out only the certificates that it revokes, so the leader stayed, and no one could commit the order.

**Fix.** A member shuts out every certificate of the hosts until its view shows the revocation, or for 30 s. A host whose certificate is still good then returns.

**Test.** `TestOnlyARevocationThatIsStillWantedUnseatsControlsLeader/older_certificates` fails without it.

**Cost.** An election, in that case too.
