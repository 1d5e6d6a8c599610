# Five seeds, and one value too many

**Found by** new seeds of the trial at `4c6f07b7`, where they replay. A model that wrote none of the code traced them, with prints that change no schedule.

| Seed | What failed | Wrong |
|---|---|---|
| 751300612 | A loss is declared after ordinary faults | The product |
| 751300437 | A scheme change waits over a minute | The product |
| 1300730 | "History is retained only from 43s" | The trial's operator |
| 11070000249 | An import calls its own rows a `conflict` | The product, as already known |
| 13070000062 | Nothing, on that commit | The editors' checker has [a gap](the-last-seeds-show-three-gaps-in-the-checks.md), which the seed no longer reaches |

## A group is live on one disk

Group 13 was founded on s11, s7 and s3, while s7 was on an old disk that no one had exposed yet. It stalled before it was live. Control rebuilds such a group with no operator, since it has no points.
A rebuilding starts from one member, here s7. A lone voter leads at once, and `recordGroups` asked for no more than a leader, so the group was live.

That one disk was then its majority. When s4 exposed it 0.3 s later, control found no whole copy, and declared the group's whole past lost. No scheme had named the group yet, so no point was lost.
The loss would still have stopped its going cold until an operator accepted it.

`TestAGroupThatStallsWhileItIsFoundedIsNotLiveOnOneDisk` shows it in 0.2 s.

**Fix.** Such a group becomes live only once most of its replicas report a vote. Two first tries kept clusters from forming: a leader's report has its voters only while it is behind, and control, which is a group too, may have one member.

## A mended jump dates a rebuilding three years ahead

All clocks were three years ahead for 42 s. Control's live time followed them, but its horizon did not, since no point bore that time. The clocks were mended, and all nodes stopped 8 s later, just before control would have believed the mend.
After a stop it believes a step back only much later.

The operator then recovered the groups. `rebuild` took `RebuiltAt` and the new member's `FencesFrom` from `nextHorizon`, which follows the live time with no such cap. Each later member inherits that bound.
So no partition of those groups could end for three years, and no command lowers the bound. The debugging print showed `FencesFrom` 94,607,899 s past the threshold.

The first guess was a pledge that had followed the jump, which is a documented wait. The trial looks for that, and had found none.

`TestAGroupThatIsRebuiltAfterAMendedJumpCanChangeItsScheme` shows it in 0.8 s.

**Fix.** The times of a rebuilding, of a loss and of its acceptance count a mended jump only as far as control's horizon, or a node's horizon or pledge, has gone. Control takes those from the reports.

## The trial's operator restored a drill

A drill at the cluster's own addresses shortened its retention to 12 s. The original's clocks were later ten minutes ahead, which dated its last manifests.
`restore` rightly refused to choose between the two histories. The trial's operator chose the one whose date was nearest the present, which was the drill's.

It now chooses the history that has a manifest from after the drill, which it knows by name. Every check of the restored cluster is as before, and the seed passes on `4c6f07b7` with that change alone.

## The conflict

The first request of import 4 stored hot rows in groups 3 and 4, under s4, at 47.0 s. Both leads moved to s3 at 48.4 s. The second request came at 52.4 s, with a hot retention of 3 s, and brought the rest of those buckets.
The new leader had no copy of the first rows, and their annexes had gone. That is what [remains of that bug](an-import-is-in-conflict-with-its-own-hot-rows.md).

## 6,001 values for 6,000

The script `refused-conflict-replaces-acked-after-log-damage.py` was wrong. It writes one point to see that the cluster is up, waits for a checkpoint and 2 s more, and later counts the values in the 4 s to 1 s before that moment.
If the checkpoint comes within 2 s of the first write, that acknowledged point is in the range.

With the first write put off by 1.5, 2 and 2.5 s, three runs of three read 6,001. Each time the extra row was that point, with its time and its voltage of 1. Without the delay, three of three read 6,000.
The script in `test/fixed` now compares each row's time and value with what was acknowledged, where it only counted them.
