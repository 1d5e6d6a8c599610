# Strangers, old disks and long timelines

## Strangers

An empty node took the view of whoever polled it, so a test cluster with one node on a dead member's address joined production. Only reports and calls to groups named their cluster.

We weighed a check in each handler against one in the frame. There are over thirty kinds of message, and the next one would be forgotten, so each frame carries 8 bytes for its sender's cluster and the endpoint refuses the rest.

That leaves a node's first view. Asking for a majority of `--control` alone cannot form a cluster, where one member has the view first, nor recover one whose members have lost their disks. So a node also
believes one member that was given the same `--control`, or that has a record of its name at its address. A new cluster with the very same control addresses *and* names is still taken for the old one on empty disks.

## Copies at new addresses

A drill on snapshots of all disks, with its own `--control`, took production over within 8 s. It dialled the addresses in its saved view, was told that its disks were old, rebuilt control as a newer incarnation, and
production followed that. Our drills had all run on a network of their own.

A list of addresses that a moved node must not dial leaks: views bring more, and it ends at the next restart. So the receiver decides, by a site that is mixed into the frame's cluster. Each moved node derives the same one from its
`--control`, so they need not agree first. A node that stayed, or derived one by mistake, takes the site that most of its `--control` name.

## Control on old disks

Control's members witness each other's disks, so they cannot tell when all were put back. They then issued a second timeline.

| Option | Outcome |
|---|---|
| Go on, and stop at the first report of a newer view | Too late: an empty router has a fresh horizon for the old timeline by then. `model/rollback.pml` shows it |
| Wait for the nodes' reports after every election | Not built. It adds a second to each, which would start the pledges at 1,000 nodes |
| **Wait only if this process has never seen control at work** | Kept. It takes up to 1.5 s after a start, and for as long as no store answers |

A later horizon counts as newer too, even with no later scheme: the model fails without that. Control commits the newest view as a new incarnation, so that no revision number is used twice.

A node that meets a newer incarnation joins it if that holds all its schemes and has no threshold below its horizon. Stopping every such node would have stopped all that were merely away during a recovery.
A fork within one incarnation stops a node only on the leader's word.

## Long timelines

An update was one JSON reply with 1.5 s to arrive. Now any part over 64 KiB is fetched in pages of 256 KiB, cut from a text that is the same on every node. Paging by scheme would not do, since one can be 5 MB.

With a router stopped, 30 rounds of a split at 16,000 ids of 125 bytes and a merge, on three cores, one run:

| | |
|---|---|
| The router joins in | 3.8 s. On the first release it never did |
| Peak memory of the nodes that served it | 0.7 GB, the same as before it asked |
| Peak memory of the router, and of a store that restarted | 1.1 and 1.5 GB. Both write or read the whole view as one JSON text |
| Round 31 | Refused: the timeline has reached its limit of 256 MiB |
