# Where does an order ask, in place of guessing?

Four scripts showed orders that did harm without a word. In each case the operator knows what the cluster cannot. The options were weighed by reasoning, and only the chosen ones were built.

## A delete during a backup

A group takes its snapshot once it has copied most files, which can take days. A delete in between left the backup without readings that it claimed.

| Option | Verdict |
|---|---|
| Snapshots first, and pin their files | Pins hold up going cold and purges for as long as the backup takes |
| Stores put the delete off | It would return while its readings still show |
| A lock that never lapses | A killed command blocks erasure for good |
| A lock in the leader's memory, and a count of such orders in each round's request | Older commands drop a field that they do not know, and so would lose the check |
| **A list of backups in the view, which such an order strikes** | Chosen. The record needs a fresh view that still lists the backup, so the lock may lapse |

Striking happens where any draft is committed, so an order that takes effect by another way, as in a recovery, spoils no backup unseen. A new leader cannot tell a dead backup from a slow one, and gives a 503 for up to 20 s.
**Found later, by reading.** Withholding the record was not enough, since a restore takes a backup that has all its manifests. So a group now asks before its manifest too, with the view that it fetches anyway.

At format 4 control lists nothing. Refusing a shorter retention until format 5 would leave a full bucket with no cure, and an older leader would not refuse. Comparing the retentions at the end misses one that was put back.
So the backup's id bears the revision at its start, and the receipt of any later order fails it. Older routers refuse a new key, which is why it is in the id. The cost is that a new token fails such a backup too.

Abandoning is a call of its own, which names the backup. As a parameter it would have had to go into each order that destroys data.

## A repeat of a request with no ticket

Requiring a ticket of every admin's request would have broken scripts that import labels or split partitions, for no gain. So only those whose repeat can destroy data, undo a later order or bring back access get the 428. The Go client and the commands took tickets already.

## A restore with no loan

It used to return once the cluster served, and left the operator to keep the old cluster stopped for an unknown time. It now returns when control has seen every replica's own copy, which is the same proof that releases a loan. `loans --release` asks the restored cluster for that proof, and `--abandon` is the consent to do without.

## A `--max-age` in cold time

Lowering a group's cold bound over empty time would break the rule that it only rises, on which sweeps and the feed rest. So `settings` refuses. A longer hot retention alone is not refused, since on any cluster that is older than its retention it reaches into cold time.
The first version asked control at once, and missed an import of the second before, since control learns the bound from reports. It now waits for two.
