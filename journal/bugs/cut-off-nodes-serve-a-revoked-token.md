# Nodes beyond a cut went on serving a revoked token

**Found by** the developers, who had described it in the manual, and shown by the tester of edits. All are models.

**How it showed.** Three stores and a router were cut off from control, and all reached the cold store. `token revoke` said nothing, and a minute later the token still read there.

**Cause.** A node took revocations only from views.

**Fix.** While control is silent, and once at its start, a store reads the revocations that the cold store's record has beyond its view. Every node asks up to 8 stores for those, and for the tokens of a newer view.
That covers revoked hosts too. Control's next answer ends this hearsay, since an operator may have dropped the order.
The command then asks every node to confirm it within 3 s, and names the rest. That list was first a part of the order's answer, which a test refused: a repeated order gets the same answer.

**Not taken.** A lease on tokens would bound the case in which a side reaches neither control nor the cold store. It would also stop all reads while control is down, which is promised not to happen.

**What remains.** Such a side still honours the token, and so does a node for the first second after it starts beyond a cut. The command has named those nodes.

**Test.** `TestNodesThatMissedARevocationAreNamedAndLearnOfItFromTheColdStore`.

**Cost.** While control is silent, each store lists the record once a second, or every 20 s among 1,000 nodes. Two new calls need cluster format 6.
