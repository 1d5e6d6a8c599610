# Spreading the time before the first split

## The problem

The first scheme begins at the epoch and mostly has one partition. So all imported history would lie in one group, whose leader would write it, scrub it and answer every query about it.

## Options

| Option | Why not, or why |
|---|---|
| Stripe the past when the cluster is formed | It changes every new cluster's partition numbers, and does nothing for released clusters. No ids are known yet to cut at |
| Cut the past by id at the first import | Users first try one meter. That would pin all history to one group for good |
| Deal out each window when an import first reaches it | The best balance, but each window needs its own agreement between control and the old owner |
| Put points anywhere and have queries ask all groups | A point would no longer lie where its timestamp's scheme says, and no one group could judge a conflict |
| **One backdated scheme: up to 36 stripes of time, by ranges of ids that rotate over the groups** | One agreement. A poor sample of ids still leaves the time spread |

It covers only the time before the cluster's oldest point, since that is empty and nothing has to move. **Hot time and later time keep their schemes**, so a cluster with no cold store gets no spreading.

## What I got wrong

- Schemes used to change only the future, so a router's old view was never wrong about the past. This one breaks that. In the simulator a router without it counted 1 of 12 points, and reported no error.
  The old owners now record what they have `ceded`, and send such a router back for a newer view.
- I took the time to be cold in all groups because it was cold in its old owner. An empty group had never advanced, took the points as late ones, and the change feed missed them (seed 10500000117). A group now makes the time cold before it gets any.
- A restore from the cluster's own bucket declared the empty stripes of groups with no manifest as lost.
- A new owner does not know that points have expired in its time, and would answer for it as complete. So such time stays with the first scheme.
