# The record of orders

## The problem

After `recover` of control, orders that only the lost nodes knew were missing until one of those returned, and were then carried out unasked. Scripts showed erased readings, a revoked token that worked,
a lost delete that erased later writes, and a drill's delete carried out on the real readings. Each fix had added a rule: renumbered deletes, settings that overrule a bequest, orders from manifests.

## Options

| Option | Outcome |
|---|---|
| Bequests, as in `4c6f07b7` | An order can turn up at any time. Eight known issues had no fix within it |
| Notes after the answer, obeyed by `recover` | [Built and undone](bugs/erased-readings-show-after-recover.md). A drill's note is the very object that the lost members would have left |
| Record first, and finish every logged intent | Not built. A delete that got a 503 would take effect hours later, when the bucket returned, past any check of tickets or backups |
| Slots with gaps, and a listing after each put | Not built. It needs no conditional write, but a late upload can appear after a seal, and so turn up later |
| **Record first, void on any failure, and ask** | Chosen |

`model/orders.pml` holds in 12,559 states. It fails if the answer comes first, with a plain put, with no seal, or if the blank is only in memory.

## Choices within it

- The order is drafted twice, before the put and after, by the same function. So tickets and a backup's lock are checked at the moment at which it takes effect, and nothing is rebased.
- A working control uses the same choice as a recovery, since all disks may have gone back. It only flags reads until then.
- `recover` does not need the bucket, because live points may be waiting for it. Orders then stay in doubt until the record has been read.
- With no bucket, or from a view of format 4, a returning node's bequest is listed through the same choice. That took 45 lines, where only listing would have left the operator to retype deletes.
- Labels are recorded after their commit. Recording first would make a failed import look like lost labels.

## A refusal that holds

A delete got "nothing was done", and was then carried out in 2 of 6 tries. The router's first attempt had timed out but still waited for the bucket, and the refusal was the second's.

| Option | Outcome |
|---|---|
| Judge every attempt in the record's turn | Not built. An attempt may also wait in a connection, or in a log whose commit timed out |
| Give each attempt a deadline | Not built. A timer proves nothing |
| Spend the sender's ticket | Not built. A retry after a 503 would get a 412 |
| **The router withdraws its call through control's log, and then asks once more** | Chosen. It costs one commit for each order that fails after an attempt of unknown outcome |

If the withdrawal fails too, the answer says that the outcome is open. The Go client says the same of an attempt that it has left in another router.

## Two gaps in the record

**Before format 5** there is no record, and `4c6f07b7` took deletes from the manifests unasked. Removing that was a regression. The manifests are now read as further evidence, for the same choice. Taking them unasked again would bring back a drill's delete.

**A move while the former bucket is away.** A survivor from before the move sees the same as if all had stopped then, so no rule for the recovery can tell.

| Option | Outcome |
|---|---|
| Try the former bucket for a minute | As first built. A script lost a delete in every run |
| Keep orders in doubt after every recovery | Not built. That would undo what the record is for |
| Refuse the move | Not built. A move is the cure for a bucket that is gone |
| **Later orders wait until the former bucket has the move, or every node has saved it** | Chosen. It takes both a dead bucket and a node that is down to see the wait, and `retire` ends it |

## Costs, and a goal that was missed

An edit costs one more commit and two requests to the bucket, and edits begin one at a time. The record is never pruned.
The aim was less code. It is more: bequests still carry losses and forks, and a cluster with no bucket needs their orders as evidence.

## Disks from within an order

If every disk went back to the milliseconds between an order's blank and its commit, the order passed for void, just as after a crash. That was listed as having no fix. But the bucket does not go back with the disks, and only had to be told.
So the commit adds an entry that confirms the order, and the answer waits for that. It costs an edit one more commit and one more put. If that put fails, the order is in force and its sender gets a 503 that says so, as for a revocation. `model/orders.pml` now has such disks, holds in 21,131 states, and fails without the wait.

## Wrong guesses

The slot of an order was read from the leader's view just before the put. A leader that was paused after its blank then filled a later slot, and a pause alone put orders in doubt for good. A seeded trial found it.

A longer hot retention was assumed to be needed only with the bucket up. A trial lengthened it during an outage, to call off a handover, and now holds up only the groups' uploads.

Every revocation at first waited for its entry. One of the cold store's own certificate could then never succeed.

A rebuilt group that skipped a drill's manifest still took the drill's purge for a lost import, and refused reads for up to a late window. A purge keeps the date of the last import, which now tells them apart.

The first version let any returning node advance the moment that all were heard up to. A router that came back first then hid the stores' orders, in a cluster with no bucket. `TestWithNoBucketLostOrdersAreTakenFromTheSilentNodes` found it.
