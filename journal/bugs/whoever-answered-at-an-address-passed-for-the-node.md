# Whoever answered at an address passed for the node

**Found by** the tester of a cluster's long life and the one who followed up a review of the design, both models. It showed in four ways, once another store had the address of one that was away:

- A read had 1,000 of 1,500 acknowledged points, and its `unverified` was gone within 3 s.
- `recover` said that every node was asked, refused `--without`, and 15 erased readings came back with no doubt.
- A delete was `done` while the absent store's disk had its values.
- A store at a retired one's address was never found unreachable.

**Cause.** Those calls went to an address, and named no node. The same held for the count of a sealed file's holders, of a volume's disks and of the nodes that have saved a move of the bucket, for bequests, and for the end of a dismissal.
The planner kept routers' complaints by address, and cleared them for each node that was down.

**Fix.** A question can name its node and disk, and the endpoint refuses one that is meant for another before any handler sees it. Kinds that prove something are marked in their rule, and a call of such a kind by address panics.
Complaints and callers at an address are not those of a node that is down if one that is up has it.

Some questions name no disk. A disk that is found to be old takes a new identity, and must still answer for the copies that it has set aside while control is down. And the manual has lost stores start on empty disks before a recovery, so their views count under their names.

The first fix left out the questions about a disk's marks. A tester of that fix, a model, lost 100 points in silence: the one member of control that could expose two old disks returned at a new address, and the stores took it for one that had left. Observers are now nodes, which are followed to their addresses and asked by name.

A field in each request's JSON would have needed no format, but each handler would have had to remember the check, and two of the requests are no objects.

**Test.** `TestOnlyTheCalleeAnswersANamedCall`, `TestAStoreAtAnAbsentMembersAddressEndsNoDoubt`, `TestARecoveryOfControlMissesTheNodesWhoseAddressesOthersHave`, `TestADeleteWaitsForAnAbsentStoreWhoseAddressAnotherHas`, `TestAStoreAtARetiredOnesAddressIsFoundUnreachable`, `TestAMemberOfControlExposesOldDisksFromANewAddress`.

**Cost.** 16 bytes in those questions, and cluster format 6. A store that has been away since before the upgrade keeps the cluster at format 5, and so calls unnamed, until it is back or retired.
