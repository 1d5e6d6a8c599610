# How a threshold is chosen, agreed and published

## The problem

A scheme takes effect at a timestamp T, and a point is placed by comparing its own stamp with T. That is simple once
everyone knows T. The danger is the time before: a router that has not heard of the scheme places a point stamped
after T under the old one, and the point is acknowledged in the wrong partition. So any design must answer:

1. **Choice.** How does the chooser know that no one has accepted, or will accept, a point at or after T under the old scheme?
2. **Agreement.** What stops two choosers from picking different schemes?
3. **Publication.** What does a writer do when it may have missed one?

We read how other systems answer before designing. Sources that were opened for this entry are linked. Rows marked †
come from an earlier survey of the same projects and were not checked again.

## Four families of answers

### Pick a time far enough ahead, and hope

| System | How T is chosen | If a writer misses it |
|---|---|---|
| M3 aggregator | Now, plus allowances for clock skew and propagation, plus a warm-up, rounded up to the aggregation window ([`placementhandler/common.go`](https://github.com/m3db/m3/blob/09a125343be6d7990b305ae96a6f0226c783d0ae/src/cluster/placementhandler/common.go)) | It keeps using the old map. Writing to both owners around T softens that † |
| Loki | An operator writes a future date into a file. It counts from midnight UTC ([storage schema](https://grafana.com/docs/loki/latest/operations/storage/schema/)) | The manual warns that data can become unreadable |
| InfluxDB | An operator truncates the shard groups at T. `TruncateShardGroups` looks at their bounds, not at the points in them | A point stamped in the future, written before and after, comes back twice ([PR 26718](https://github.com/influxdata/influxdb/pull/26718)) |

All three make safety a matter of delay: T is right if every writer hears in time. A router that pauses for 30 s
breaks any fixed allowance, and nothing tells it so. The InfluxDB bug shows a second trap, which has nothing to do with
slow writers: T must lie above every stamp that was ever *accepted*, and meters' clocks run ahead.

### Fix the grid in advance

Datadog's Husky maps an event to a shard by its id and timestamp, and one allocator gives all routers the same
placements ([Datadog's account](https://www.datadoghq.com/blog/engineering/husky-deep-dive/)). A placement covers a few
minutes, is created by the first router that needs it, and never changes †. IoTDB does the same on a grid of seven days †.

This is the first family that is safe with no clock. A cache can lack an entry but cannot hold a wrong one, and a
writer *knows* when it lacks one. The price is that a change waits for the next cell, and that writes stop at the end of the
cell if the allocator is away.

### Lease the future

CockroachDB caches table descriptors under leases ([RFC](https://github.com/cockroachdb/cockroach/blob/12c33640ec91b384b7feba5b7f4d92bc48cd1f4e/docs/RFCS/20151009_table_descriptor_lease.md)).
A cached version is valid up to a frontier, the frontier is compared with the *transaction's* timestamp, and gossip is
only a hint. But each node holds a lease of its own, so a dead node holds up the next change for a whole lease, five
minutes in the RFC.

Its closed timestamps ([`closedts/policy.go`](https://github.com/cockroachdb/cockroach/blob/01e71897991743520bb1cbf46119b8c774114a7a/pkg/kv/kvserver/closedts/policy.go))
turn that around. One authority promises everyone that nothing will change below a bound, about 800 ms ahead of its
clock. The lead is computed from skew and network delay much as M3's is, but here a wrong estimate costs speed and never
correctness.

### Use no time at all

Kinesis closes the parent shard and sends later records to the children; earlier ones stay where they are
([resharding](https://docs.aws.amazon.com/streams/latest/dev/kinesis-using-sdk-java-after-resharding.html)). Pravega seals the parent, which then
refuses a stale writer †. The cut is by arrival, so a resent point can land on both sides, and a read by time must ask both.
That rules it out here. What carries over is that the *owner* refuses: a writer's belief is never trusted.

## What Wattshed took

| Question | Answer | From |
|---|---|---|
| Choice | Control commits a horizon H one lead ahead of now. T is at or above H, and no one accepts a stamp at or above the bound that it holds | Closed timestamps; it also closes InfluxDB's hole, since accepted stamps lie below H |
| Agreement | One Raft log orders horizons and schemes, and T is compared with H when it commits | Husky's single allocator; Loki shows what a check at drafting time is worth |
| Publication | Schemes and horizon travel as one value. Anyone may pass it on, no one confirms, and an old copy is incomplete but never wrong | Husky's cache, with a bound that slides in place of a grid |
| A stale writer | It refuses stamps past its bound, retryably. The group's leader checks every point again | Pravega's seal, by stamp in place of arrival |
| Late points | They go to the ended partition that their stamp names | Husky, Loki |

## What none of them has

In every safe design above one number sets two things: how long a change waits, and how long writes survive without
the authority. That is no accident. Whoever may extend a bound must overlap with whoever may cut below it, and if one
authority does both, its absence stops both.

The overlap can be had from unequal quorums. To extend takes **all** of a group's members, each *pledging* a bound. To cut
takes control and **any one** member, which gives a *fence*. Writes then go on without control while the group is
whole, and a range can leave a group that has one survivor. Since we found no system that does this, we checked it
before it was built.

## What the model showed

`model/pledges.pml` holds the rule, with members being replaced and every message delayed at will. It found no
misplaced point and no missed read.

| Group | Replacements | States |
|---|---|---|
| 3 members | 1 | 334,932 |
| 2 members | 2 | 4,516,046 |
| 1 member | 3 | 3,593,411 |

Three members with two replacements did not finish in 15 minutes and 8 GB, and had found nothing by then.

Each of 17 weakenings fails. Writing them showed that the first statement of the rule left these open, and each is needed:

- A store may *report* that it holds a revision only once that is on its disk. Otherwise it can restart with an older one
  and pledge past the bound that a new member inherited.
- Control must commit exactly the threshold that was fenced. If it raises T to a newer horizon, the store has already dropped the fence.
- A fence lapses when the horizon is above T, not at T, and a later fence never replaces an earlier one.

The first statement also had a hole in liveness, found by argument while the model was written. Only a *staying*
member could vouch for a new one. With one replica, the member being replaced is the only other, so the new one could
never fence and its partitions could never end. The fix is that a member may vouch for the one that replaces it. A member that was
leaving earlier may not, and the model shows why (`LEAVER_VOUCHES`).

**A wrong start.** The first model let thresholds and stamps range over two values, and kept every fence, every pledge and a
forgetful disk as state. It did not finish in a minute, and neither did 15 of its 17 weakenings. The rule only compares times, so
fixing T in advance and keeping three times (below, at, above) loses nothing. Neither does leaving out steps that can only hold others
back. After both, the largest size above takes 25 s.
