# A token, the cold store and a password escaped the guards

**Found by** the tester of a secure cluster, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--tokens-since` missed a token that was made under a slow control leader | The token was dated by that leader's clock | It is dated by cluster time, or by the clock if that is later | `TestATokenMadeUnderASlowClockIsRevokedByItsAge` |
| Stores uploaded to a cold store with a revoked certificate, or a router's | They checked only the chain and the name | Before each request they hold a certificate of the cluster's authority against the revocations and the role `cold-store`. The cold store refuses to start without that role | `TestStoresSendNothingToARevokedColdStore` |
| A password in a cold URL that `init` refused stayed on every node | The first view was made with the URL, before any store had tried it | The first view has no cold URL. It comes with the next step, once a store has accepted it | `TestARefusedColdURLIsKeptOnNoNode` |

Each test fails without its fix.

**Cost.** A cold store whose certificate lacks its role needs a new one. Each request to the cold store verifies one more signature.
