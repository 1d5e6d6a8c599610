# Answers have a third state

## The problem

An answer was complete, or it touched a known loss. Eight open bugs fitted neither. Each had a proof in `bugs/` that the cluster cannot know the answer, and so had been left as it was.

- Two old disks, with the third store away, gave complete answers that lacked 1,500 of 2,500 acknowledged points.
- If the third came back after those points had got other values, its copy was dropped with no word.
- Other cases declared points "known to be missing" that were all there, or that no client had been told of.

The proofs show that the cluster must serve, since a plain power cut leaves the same disks. They do not show that it must call its answer exact.

## When is a read unverified?

| Option | Outcome |
|---|---|
| Hold each write's answer until its commit is on every disk | [Built earlier](bugs/two-old-disks-drop-a-last-write.md). It cost a sixth of the throughput, and refused writes on slow disks |
| Doubt after every leadership that is not seamless | Not built. It needs no new bit, but with one store dead, each restart of another would raise a doubt, though the third has run on and knows the answer |
| Doubt after a **blind** leadership, none of whose voters had run on | Taken. The bit is in the leadership's id, so the lineage carries it to every later leader |

The last left one case: a member and the witnesses go back together, and the member that runs on was out of sync. That member cannot tell by itself, since to it a cut looks like its leader's restart.
Only the witnesses can, so they must have run on too. A witness now says that it has restarted until a leader has brought it up to date, and a proof that rests on such witnesses is **shaky** and makes the next leadership blind.

| A witness counts again | Why not, or why |
|---|---|
| Once it has been up for longer than the member has lacked a leader | A suspended machine's clock stops |
| With the first record that it gets | A leader that was paused, and replaced meanwhile, offers an old one |
| When a leader names its start, after a majority has confirmed that leader | Taken. It costs one round and one call for each start |

A paused leader also showed that no election need happen at all: the member that went back simply followed it again. So a shaky proof raises the term. Each half has a planted bug.
The cold store has no starts, so a bucket that is put back with a member is still outside the promises. The models do not have this rule.

`model/doubts.pml` has 8,086 states. It fails if the doubt ends when the third member is heard and not when its tail is salvaged, if the next leader forgets it, if a clash is dropped, or if a page takes its points before its doubts.

The outcome of the check is in the group's log. In control's view it could not have been written while control is down, and in a note on each disk it would have needed its own gossip.

**Found by** ruinous seed 3000400073 at `dd25cba0`. A page was admitted, and waited for the check. Control declared the loss meanwhile, which ended the doubt, and the router had not heard of it. So the answer had neither.
A page is now admitted again once it has taken its doubts. For the same reason a check counts only for a leader whose view has the losses that it rested on. The model has no views, so it missed this.

A plain restart of all nodes is blind too, and must show no doubt. So reads wait up to 3 s for nodes that are not known to be down. A restart with a dead store waits only if control has yet to miss it.

## Where do disputed values live?

| Option | Why not, or why |
|---|---|
| In the copy that was set aside | One disk has them. The copy pins the node's whole log, and keeps every delete `purging` |
| In the catalog | Backups would have them, but so would old manifests, which no delete purges |
| In the group's state, up to 10,000 | Taken. Three disks have them, a delete removes them, and the copy can go. A backup copies them into its manifest |

A tail is offered without the copy's state, so a line that had been refused looks like one that has met another value since. Disputing at once would have flagged a point whose answer is known.
So a tail that leaves something over is salvaged a second time, from its checkpoint. That costs a replay, and only after a clash.

**A wrong turn.** At first a disputed tail was recorded as settled, like a salvaged one. `TestAnUnansweredWriteThatClashesIsNoLossAfterAPowerCut` failed: a router that cites such an entry proves that it was acknowledged, and must not be excused.

**Found by the check,** a model. A backup first had only the stored values, so a restore dropped the others in silence. And a replace of a disputed point left its dispute open with the old value on show, so choosing the other undid the correction. `TestADisputeOutlivesARestoreAndEndsWithAReplace` covers both.

**Cost.** A power cut during a write can now leave a dispute for an operator, if the retry had another value or the store stayed away until that time was cold. A clash with a committed entry used to make reads incomplete, and now only gives them a doubt.

## Doubts in a restore

A restore dropped `unverified`, and a restore from the cold store dropped disputes too. Both then called their answers certain.

| Option | Outcome |
|---|---|
| The restored group inherits the doubt | Nothing could end it: the node that is away is no part of the new cluster |
| Unverified time becomes a loss that is not proven | Taken. `accept-loss` ends it, and pruning keeps the last backup from before it. It covers a backup made while orders or another side are in doubt, too |
| Manifests in the cold store have the disputes' values | Not built. A purge would have to cover manifests, which are put with no intent, so a late one could bring an erased value back |
| They name only the disputed points | Taken. The other value is lost with the disks, like all else that had not reached the bucket, and the listing says so |

## Which losses are proven?

The first rule was that a loss which names an entry is proven. But a drill's manifest names one too. So a loss is proven only by a router's acknowledgment, or by a copy that knows the entry to be committed.

## Drills

Nothing tells a drill at the cluster's addresses from the cluster, so the operator says it. `--drill` lays a prefix over each bucket: reads fall through, and a deletion leaves a marker. It is one type behind the bucket's interface, so no other code knows of drills.
A read of an inherited object takes three requests. Refusing a drill's deletions would have been shorter, but its expiry and purges would then never end.

## A full disk, on the way

The new chore shifted the simulator's schedules, and `TestAFullStoreThatIsNeededLeavesRoomForItsLog` then failed on its seed.

| Change | Seeds that fail |
|---|--:|
| None | 4 of 16 |
| Only an append below 1/256 of the reserve may take of what checkpoints are owed | 1 of 24 |
| Checkpoints are also owed the size of their last state file | 1 of 40 |

Seed 7 of that test still leaves 29 kB, where it demands 32.

## A doubt before the oldest cold row

Two disks went back and forgot a replace of cold time, which had been its group's oldest. For 3 s, until the loss was declared, answers lacked it and had no doubt (seed 14000012001 of `5f10dc77`, with small volumes of the shelf).
The store knew of the doubt. But a first page moves its start up to the group's oldest row, and then took the doubts of the range that was left. It now takes those of the range that was asked for.
I first blamed the 3 s for which reads wait for a new leader's look at the bucket. That look had come at once.
