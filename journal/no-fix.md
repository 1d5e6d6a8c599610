# Known issues that seem to have no fix

Seven known issues were argued to have no fix. Someone who wrote neither the code nor the arguments tried to break each one, against
the code and its script in `test/known`. This is reasoning, with S3's reference checked for the first. Nothing was built.

Five arguments stand. One stands only for logs as they are written today, and one is wrong.

## A late deletion empties a restored bucket: stands

| Tried | Why it fails |
|---|---|
| `If-Match` on the deletion | The object that was put back has the same bytes, and so the same ETag |
| A condition on the time of modification | AWS has it only for directory buckets, and a restored volume keeps the old time |
| Deleting by version id | It helps only in a versioned bucket whose objects are put back as new versions. A snapshot keeps the ids |
| Names that are never reused | They already are. The copy brings the same name back |
| A signature that expires in seconds | It shortens the window from minutes, by the service's clock, and does not close it |
| Never deleting before expiry | It closes the window, but keeps every merge's inputs for three years |

The loss is not silent: the segment is marked as damaged, and reads of it fail. The copy that was put back still has the object.

## A drill at the same addresses is taken for a rollback: stands

Disks, bucket and addresses are the same in both stories. A machine id or inode number does not part them, since the drill may run on the
same machines and a rollback may restore into new files. A new incarnation for each start shows that two histories exist, which is already
known, but not which one clients relied on. So the cluster declares a loss, and the operator accepts it if it was a drill.

Where both histories have left backups, there is something to go by. `restore` used to take the later in silence, and now asks if that lacks points of the other
(`TestARestoreAsksBeforeItTakesTheBackupOfADrillAtTheSameAddresses`). A drill that backs up for longer than `--keep` still prunes a silent original's backups.

## Two holes in the only log: stands for today's log

The first hole hides a point's first value, and the second hides the record that a later value was refused.

- More copies of that record, or a count of refusals in later entries, only raise the number of holes that it takes.
- Withholding all that lies between two holes serves no refused value. It drops acknowledged points that the copy holds, which breaks another promise, and far more often.
- **Never logging a refused line would fix it.** The leader would have to look each point up before it proposes, against applied state and the entries in flight.
  That is a second lookup for every point, to protect groups that have lost all other copies. It is worth taking if a later write path judges points before logging them anyway.

The value that is served was sent for that very point, and the read names its time as lost.

## An old PromQL window: stands

A summary from before cluster format 2 does not say whether a point lay on its bucket's edge. The script would accept a refusal, but a refusal
cannot be kept to such meters: it would end every aligned query of that history, exact ones included. The answer carries a warning, and `offset 1ms` is exact.

## A whole old backup is called short: stands

`0e7b62a` cleared the list of stranded blocks before it wrote a backup's manifest. Blocks need not tile time, so one that is missing looks like silent
meters. Only the old cluster or its cold store could tell, and a backup must restore without them. The error is on the safe side.

## Recovery beyond a cut: stands

Requiring most stores or witnesses on the recovering side would refuse the script's case. It would also refuse the recovery of a cluster that has
really lost most nodes, and a working control with few stores could still be beyond the cut. Fencing the old control needs to reach it. The command is
itself the operator's word that the silent nodes have stopped. The other side stops and keeps its disks, and gives no wrong answer.

## A backup in an upgrade: has a fix wherever a new node takes part

| Who runs `4c6f07b7` | What went wrong | Now |
|---|---|---|
| Stores | They wrote their manifests unasked, and a restore took those for a whole backup though the command had failed. An order could also come within the round that wrote the record | The record has a round of its own, before which the router asks. A backup from an upgrade counts only with its record |
| The router that began it | Its id bears no revision, so nothing showed a retention that was shortened and put back | New stores and routers refuse it |
| The router of the last round, and the store that writes the record | Neither asks | No fix |

In the last case a new node hears at most a request for a fresh view, as for a query, and the `Overtake` that an export sends too. So control cannot know that a backup runs. To refuse all deletes and shorter retentions until
format 5 would leave a full bucket with no cure, and an older leader would not refuse. A restore names the delete, since each manifest has the edits. It cannot tell a retention that was shorter during the backup from one that
was shorter the day before: both leave the same `RetainedFrom` and the same settings. `test/fixed/backup-by-older-nodes-passes-for-whole.py` has all three cases.

## Loans that are waived or forgotten

This was reasoned later, and has had no second reader. A source knows of a restored cluster only by its loan, so with none it can protect that cluster only by never deleting.
And a discarded drill looks just like a restored cluster that is down, so a loan that lapsed would delete that one's only copy. Both are left to the operator's word.

## A half-closed client: has a fix

The argument says that only writing tells a client that has left from one that has finished sending. That is true, and the server can write.
`front/halfclose.go` runs out of probes only because it spends the seven bytes of `HTTP/1.`.

- Before the answer, an HTTP/1.1 client must accept any number of `100 Continue` lines.
- Within the answer, the end of the client's stream need not end the query, since the next write fails if it has left. While a JSON answer stalls, a space between tokens is a probe.
- A stalled CSV or Parquet answer has no filler, so its query would run until its next write or its timeout.

No point is lost and no answer is wrong here, so this stays an open bug, and is not a limit of the promises.

It has since been fixed, though not with spaces. The sender holds back the last 4 KiB of each part of any answer, and those are the probes, one byte every 250 ms. That serves CSV and Parquet
too, and lasts through a stall of 17 minutes. Interim answers go only to reads, and only after 1.75 s, so a writer never sees one. An HTTP/1.0 client cannot be sent any:
if it half-closes, takes the first seven bytes and leaves, its query still runs until its first part. TCP's urgent byte looked like a probe that needs no filler, but an unread one falls into the stream when the next is sent.

## Orders, witnesses and recovery

Format 5 added these rows to the promises' last table, with no second reader. Four had a fix.

| Row | Outcome |
|---|---|
| A misplaced point after two moves of the cold store | [Fixed](former-buckets.md) |
| All disks go back to within an order | [Fixed](record-of-orders.md#disks-from-within-an-order) |
| A lone control is put back with its first flag | Declared again, as in `4c6f07b7`. Its growth is an entry in the record of orders. With no bucket and no node in reach, its disk and flags are all that it has, and they are those of a restart |
| A store that was given up runs while control has no leader | Fixed, but for a few seconds. After 3 s with no leader's call, control ceases to count it as stopped, and reads are `unverified` |

In each of the others, two histories leave every survivor in the same state, and the second is one in which the cluster must serve.

**A recovery from before a move.** In one history the bucket moves while the former is away, every node saves that, and a delete follows. The survivors then go back to older disks, and the former bucket returns. In the other, all nodes stop at the time of those disks, and the same ones are lost.
Nothing that answers names the new bucket. Only refusing all orders until the former bucket answers would part them, and a move is the cure for one that never will. `TestANodeThatReturnsShowsTheOrdersInABucketThatARecoveryNeverHeardOf` pins the silence, and the doubt once a node returns.

**A member and its cold witness go back together.** In one history a member is cut off, the other two record that and take a write, and then one of those and the bucket go back while the other stays away. In the other, the two lose power at the instant of the cut.
The member that ran on heard nothing in both, and S3 has no starts to tell of. Doubting every proof that rests on the bucket would flag all reads after any restart beside a dead node of three, which is an ordinary fault. [That price has since been paid](bugs/a-member-and-its-cold-witness-go-back-together.md).

**A suspended side.** If all clocks of a majority, its control and a router stop together, the instant of their waking is the instant after their last heartbeat. Only a request to the bucket for every read could tell, and a cluster whose bucket is away must still answer.
It finds out as soon as it misses the other side. `TestASideThatWasSuspendedThroughARecoveryStopsWithinSeconds` pins that. A store that runs between two of control's calls likewise leaves no trace outside its own disk, which is salvaged when it returns.

**A power cut kills one of the only two members in sync.** The survivor's disk is the same whether it is current, or a copy from before the two took more writes. The third was out, and the witnesses hold no entries. So it waits, and no answer is wrong. `TestAnOldDiskAndAStoreThatWasAwayServeNothingWithoutTheThird` pins it.

The rows on disks that all go back, on two old disks, on a control with no bucket and on two sides without one are declared as far as anything survives, and each names its script or has `TestWithNoBucketLostOrdersAreTakenFromTheSilentNodes`.

## Every row of the table, at format 5

Five cases were expected to stay, and the table has 26 rows. Each was read again, by someone who had not written it. A row stays only if the cluster cannot know the right answer, so this gives what is missing in each.

| Rows | What no survivor can know | What shows |
|---|---|---|
| The five: all disks go back; a side with no bucket; a drill at the same addresses; a false reading with no break; one of two in sync dies | See above, and [breaks](breaks.md) | As the table says |
| Most of a group's disks are lost | Whether the lost ones took more. Any evidence makes it a known loss. **A taken replace was overlooked as evidence, which [is fixed](bugs/a-taken-replace-is-missing-from-a-complete-read.md)** | `recover` says from when |
| Two disks go back to just before a write | Whether the third's last entry was ever answered. Knowing takes a second sync, [which was built](bugs/two-old-disks-drop-a-last-write.md) and cost a sixth of the throughput | `disputed` |
| A member and its cold witness; a recovery from before a move; a lone control; a side that is suspended, or runs for under 3 s | Which of two histories happened: see above | Nothing at first, and a doubt or a stop once a node returns |
| Control is lost with no bucket, or before format 5 | The orders, which were nowhere else | `unverified` |
| A copy runs at the home's addresses while the original is silent for a day | Whether the original has moved there. It is the drill's case, a day later | Nothing |
| A backup by older nodes; a backup of `0e7b62a`; a summary that hides a break; a point on a bucket's edge; both zeros | What an earlier release did not write down. The zeros can also meet in today's files, if a meter leaves a group and returns within one bucket: each group's summary has the order of its own points only | A mark or a warning, except for the first |
| A file whose meters have different quantities | That they do. No cell says so | Nothing |
| The cold store loses an object; a late deletion meets a bucket that was put back | The bytes | Reads fail |
| Memory or a disk lies | The value before it was checksummed, or whether a sync happened | Nothing |
| Two holes in the only log | Whether the later line was refused: see above | `may_hold_refused` |
| All clocks are ahead at the start, or slightly slow for an hour | The true time, since every source of it agrees | Refusals |
| An outage outlasts `--max-age` | Nothing: this is the operator's own limit, and is listed since it bounds a promise | `too_old` |

One row holds an open bug: the 503s after clocks that were ahead are mended. The README lists it, with a script.
Three rows could be closed at a price that was judged too high, so they are trades and not proofs: two disks that go back (a second sync), two holes (a lookup before logging), and a member that is `benched` (its stalls would hold up all writes).

## The rows that were said to have a fix left, at format 6

| Row | Outcome |
|---|---|
| A member and its cold witness | [Declared](bugs/a-member-and-its-cold-witness-go-back-together.md), so the row is gone |
| An observer's mark that a restart loses | [Fixed](bugs/a-new-boot-hides-an-old-disk-from-its-observer.md) |
| Labels whose manifests are lost while an older one survives | Control's record already shows that: `TestLabelsThatOnlyControlRemembersAreRefused` |
| A recovery from before a move | Built: orders were put in doubt whenever `recover` could not read the bucket, even with no node missing. Its test, with all disks put back and most of control's emptied, passed without it, since such a recovery has that doubt already. What is left is old disks that start as after a power cut, with no recovery, so it was dropped |
| A copy or a drill at the home's addresses | Not built. It has the cluster's disks, key and addresses, so whatever it is asked, the cluster would be asked after each rollback. Pruning that spared other histories would keep a rolled-back cluster's backups, and their erased values, for good |
| A backup by older nodes | Not built. All who took part run the old program, and a declared loss for each of its backups would be false nearly always |
| Control is lost with no cold store | Not built. Reads are `unverified`, so nothing is silent |

**A repeated import calls its cold rows conflicts** if they had filled the gaps between live readings. The bucket then has one summary of both, and no summary can show that it holds given values: swap a live value with an imported one, and the count, the extremes, the sum and the timestamps stay the same.
Accepting such rows would acknowledge some that were never stored. A receipt could show it: the record of edits has a digest of the rows, and could add that none was refused. That holds only while no delete, replace, loss or restore has come since, and a mistake there would be a silent loss in place of a refusal that says "may have some of these points already". It was not built.
