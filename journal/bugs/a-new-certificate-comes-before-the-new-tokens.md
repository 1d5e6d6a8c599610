# A node took up a new certificate before the new tokens

**Found by** one failure of `TestAHostThatLeadsControlIsRevokedWithoutSeeingTheNewToken` on a busy machine.

**How it showed.** A router logged that it had taken up new credentials, and then refused the new admin token with a 401.

**Cause.** `credentials` wrote a host's files in no fixed order. A node that looked between two of them had the new certificate and the old tokens until its next look.

**Fix.** The certificate and its key are written last.

**Test.** `TestANewCertificateNeverComesBeforeTheNewTokens`, seen failing without the fix.

**Cost.** None.
