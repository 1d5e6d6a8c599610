# A mass resend was hardly ever acknowledged

**Found by** the tester who checked the record on 68 stores, a model.

## How it showed

When 2,800 senders each sent an old batch again until it was acknowledged whole, 0.2 batches a second got through, where 32 senders got 30 to 54. The stores ran flat out.

## Cause

Every request was admitted, and each lane then chose by itself which old parcels to send and which to refuse. Lanes also ordered parcels by size, which differs from group to group. So an attempt got into some groups, was refused by the rest, and came again whole.

## Fix

A request is refused whole, before any of it is sent, if most of its backfill would join queues that hold more than their lanes have sent in the last second. What is admitted then finishes well within its time. Backfill keeps its order of arrival unless it is small, so all lanes serve the same requests. In the original case the crowd now gets 58.6 batches a second acknowledged, against 57.2 for 32 senders.

## Tests

`TestAMassResendDrainsAtTheRateOfTheGroups` in `internal/role/router`: 211 batches with the fix, and 36 without.

## Cost

Under such a backlog, a large old batch gets a 503 at once where it might have waited, and which of those gets in is left to chance. A batch of under 256 old points is not refused whole, so a crowd of those can still waste work.

## Tried or considered first

The first version refused all of such a request. The tester of this fix showed that one slow group then cost an idle one its late points. Now the points for lanes in which nothing has lately waited still go (`TestOneGroupsBacklogCostsNoLatePointsOfAnIdleGroup`).

The second version also refused a sender of one batch of 300 or 1,000 late points a second, beside 100 senders of 5,000, which the release had served. The tester of the clients, a model, showed that.
A request whose parcels are at most half as large as those that wait is now spared, and goes before them. That limits itself: if such requests crowd in, the mean of the queue falls.
`TestAModestLateSenderIsServedBesideLargeOnes` fails without it.
