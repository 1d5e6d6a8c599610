# Probes of health swamped a group that had no leader

**Found by** `TestManyRoutersDoNotSwampAGroupThatHasNoLeader`, once unrelated changes had shifted its seed.

**How it showed.** With 60 routers, the last member got 758 messages in a second, and 750 are allowed. 422 of them were probes and scouts, whose share is 300.

**Cause.** Each router could spend over three seconds of its share at once. That burst is meant to carry a client's call through an election, but probes had it too.

**Fix.** A probe's burst is one second's share.

**Test.** The same. Over 18 seeds the member got 517 to 758 messages before, and 399 to 568 after.

**Cost.** With many routers, a probe may find a new leader a little later. Clients' calls are rationed as before.
