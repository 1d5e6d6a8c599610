# What a host may do, and how a leak ends

**The problem.** Every host's folder was worth an admin token. Its certificate named no role, so the cold store's host could call control to make a token, a router could join
as a voter, and all hosts had the bucket's key. The cure, a new authority, left the intruder's tokens and voter in the view. The options below differ in behaviour and not in speed, so none was raced.

**One table, for calls and for answers.** The roles are read once for each connection, and a frame costs one bit test, so a point costs nothing. I first planned to check only callers. That
would have been useless: any node may pass on the view, the view holds the tokens and the voters, and control that meets a newer view commits it, since that is how it notices a rollback. A router
had only to claim a high revision and answer the call that followed.

| Option | Why not, or why |
|---|---|
| Control signs each view | It would cover stores too. But views travel as deltas from any position, so each needs a canonical whole to sign, and a rebuilt control must trust old signers |
| Take only the timeline from a router | A forged scheme still moves ranges, and a half-taken view has no revision |
| Take no view from a router | Chosen. A router's claim still makes control begin a new incarnation, which that router joins or stops at |

No acknowledged point depends on a router's view, because the leader checked it against its own. The price is that stores stay fully trusted, a deputy must be a store, and
a store that missed a scheme as control died cannot fetch it from the router that writes to it. A hostile router can also keep control busy with such claims.

**The token travels with the order.** Its hash would prove nothing, since every node has that. Signing each request would keep it from routers too, but curl could no longer call the admin interface.
So a router sees an admin token that is sent to it, and the manual says to send those to control. Listing queries is for the same reason no order: it goes to every router.

**Revoking by host and time.** A list of serial numbers misses a certificate that was replaced before it leaked, and a list of names can never take a host back. So the serial number is the time of
issue, and the view holds one time for each revoked host. Both come from the operator's clock. Tokens are revoked by when they were made, in the same commit. Revoking all that a leaked token had made would have
ended the collectors' tokens too, and collectors drop what gets a 401. For that reason expiry is also a commit by cluster time, and not each router's own clock; the write loop's cached verdict then needs no timer.

**Old certificates are refused.** Counting them as all roles would have spared the upgrade a step, and left every copy of an old folder good for two years. A new host with no `--roles` does get all of them, since the
command as first documented has to keep working; it says so.

**Shares of the memory for queries.** A fixed half for each token wastes half when there is one, and fails with three. Stopping the largest holder's export is fair at once, and loses hours of its work. Chosen: a token may hold three times what is
free, the rule by which switches share their buffers. One alone gets 75%, and two that both want more come to 43% each as their queries end. Stores' processor time is still shared by query and not by token.

**The bucket is tried by a store.** `init` used to prepare it on whichever node was asked, which is why routers had the key. Stores can join only once a first view exists, so that now comes first. A cluster with a bad cold URL is
then begun but not formed, and takes other settings at the next `init`.

**How it was checked.** With the check on who may answer a view taken out, control committed a router's forged token, and with the shares taken out a second token's export got a 503. Sixteen of the
scenarios of faults, rollbacks and recoveries were run once more with certificates between the nodes, and passed, so the table lacks no call that they need.
