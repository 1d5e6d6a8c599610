# An operator's slip left a key or a token in force

**Found by** the tester of the clients, a model. The default roles were an admitted limit.

| How it showed | Fix | Test |
|---|---|---|
| A new host with no `--roles` got every role | It is refused. A host that has a certificate keeps its roles, as before | `TestMistakesAreRefused` |
| A host was issued again without its alias, and kept the leaked admin token, since it refused the whole folder | It keeps its old certificate, and takes the new tokens | `TestALeakedTokenEndsThoughTheNewCertificateDoesNotFit` |
| `revoke A B` said nothing of a B that matched no node | It names each such host | `TestRevokingRetiresNoStoreWhoseGroupHasNoMajorityLeft` |

Each test fails without its fix.

**Cost.** A script that issues a new host's certificate must name its roles.
