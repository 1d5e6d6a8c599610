# The autopilot

## The problem

A region's traffic triples, and within 20 s the busiest store must be back within 1.25 times the mean. A scheme needs 4 s to come
into force, which leaves 16 s to see the surge. Meters report every 15 s. So there is about one period in which to
tell a heatwave from the ordinary lumpiness of the traffic, and a wrong guess costs memory: a range that moves is held
by two groups for a late window.

The planner is a pure function of the reports, so it was developed against a closed-loop model (`internal/role/planner/harness_test.go`) in which
collectors send 5,000 points at once, and then run on real processes (`test/autopilot`).

## Deciding how much to move

Load falls on stores, but can only be moved between groups, and a group is three stores that it shares with other groups.

The first idea, which was not built, was to take the busiest store and move its busiest range to the idlest group. On paper it stalls
on a new store: every group of the newcomer also holds two stores that are already at their share, so no single move helps.

So the planner works in two steps. It treats load as a fluid and shifts it between pairs of groups, each time by the amount that
minimises the sum of squared loads over stores and groups, which has a closed form. It stops as soon as all are within a band. Only
then does it look for ranges to match the net flows. Chains of moves cancel before any range is touched, and an imbalance that
cannot be cured, such as one store alone in its zone, gives no flow and so no scheme.

A runaway meter needs no rule of its own. Each group's busiest meter is simply not counted as movable.

## Seeing the surge

**First try** (`e80932a`): count in 5 s slots, plan on the median of three 15 s means, and believe the newest slot alone if it lies far
outside the range of an earlier period's slots. This assumed smooth traffic. But a partition gets a few large batches a
period, so its slots swing as widely as a heatwave would move them, and the fast path seldom fired. Worse, traffic that
does not repeat every 15 s was chased for ever.

**Second try** (`83ac01b`), two changes:

- Compare the last 5 or 10 s with *the same seconds of the last period*, widened by 1 s on each side. A steady fleet can never exceed
  that, however lumpy it is, and a tripled one does at once.
- Measure how much groups' loads differ from one period to the next when nothing happens. Widen the bands by that, and if it is over 5%,
  believe no surge.

Ten seeds each, in the model. The time is until the busiest store stays within 1.25 (0 if it never left), and the schemes are those of
2 minutes of heat.

| Stores, heat, traffic | First: median / worst | Schemes | Meters moved | Final: median / worst | Schemes | Meters moved |
|---|---|---|---|---|---|---|
| 12, 9% | 9 / 11 s | 3.0 | 7% | 7 / 8 s | 1.9 | 6% |
| 10, 25% | 11 / 14 s | 7.0 | 21% | 0 / 10 s | 2.0 | 10% |
| 20, 10% | 16 / 18 s | 9.7 | 18% | 10 / 11 s | 2.8 | 10% |
| 9, 12%, only 60 collectors | 0 / 17 s | 2.4 | 9% | 0 / 14 s | 2.5 | 11% |
| 12, 25%, batches at random times | 28 / 112 s | 22.5 | 106% | 0 / 27 s | 1.6 | 16% |
| 12, 25%, meters report every 10 s | 10 / 21 s | 5.5 | 17% | 0 / 22 s | 1.1 | 9% |
| 12, 25%, meters report every 60 s | 99 / 121 s | 28.5 | 185% | 50 / 121 s | 0.6 | 11% |

The last row is the limit of the design. With 30 s of history, a fleet on a 60 s cycle looks like noise, so the planner keeps still and
may leave a real imbalance. It also makes about 19 needless schemes in its first 3 minutes, most before it has learnt the noise. With a 10 s cycle it makes 2.4,
where the first try made none.

## Not making the same change twice

For 4 s after a scheme commits, the reports still show the old layout. The planner passes an ended partition's load to its heirs by the
sampled ids, so it always plans on the layout that *will* be.

At first it did so for 30 s only, on the guess that later points are stragglers which no scheme can move. A fleet that delivers everything
5 minutes late disproved that in the model: the moved ranges vanished from the figures, looked cold, and were merged back at 54 s. Heirs now
inherit for as long as points come.

## Merging back

This took three tries.

1. **Merge whenever the balance allows it.** Noise in the estimates let one more cut qualify every 30 to 60 s, for minutes, under a steady load. Each
   scheme was harmless, but to an operator that is flapping.
2. **Merge only beside a partition that has fallen from its peak, and only if each merge keeps the balance.** The model passed. On real
   processes, with 12 stores and 8 partitions, no merge was made at all: the heat left 15 partitions, and when it passed the planner cut them
   to 18. The likely reason is that undoing a chain of moves passes through states that are out of balance.
3. **Undo all the cuts of that heatwave at once, rebalance if that is needed, and keep the result if it has clearly fewer partitions.** In the model, 12 partitions
   return to 12.0 and 20 to 20.1, in one scheme.

## What else real processes showed

- A tenth store left the busiest at 1.18 times the mean, where the model gave 1.03. Our guess was a plan made before the last new group
  was live, so the planner now waits for starting groups and makes a second pass (`df2d2b4`). The next two runs gave 1.18 and 1.19. The cause was the
  choice of the newcomer's partners, which no scheme can cure: see [group placement](group-placement.md). With that fixed, two runs gave 1.02.
- Our first times were nonsense, 26 to 42 s for schemes that were in force after 7 to 10 s. They came from `/v1/status`, whose counters are up to 1 s
  old, which is 20% of a 5 s window. The benchmark now asks each store.
- The best defence is the first cuts. With 4 partitions a store dealt across the groups, or with scattered ids, a regional tripling never
  took a store past 1.08, and the autopilot had nothing to do. That is why it never merges those cuts away.

## CPU, memory and disk

Dividing each store's load by a capacity estimated from its CPU was considered and not built: an idle node's CPU is mostly overhead, and
memory does not fall until a late window after load leaves, so a controller on memory would empty the node. Instead a strained node's *share*
shrinks slowly, holds while it is between two marks, and has a floor. If all nodes are strained their shares shrink together and nothing
moves. [Doing no harm](planner-restraint.md) has what replaced the slow shrinking.
