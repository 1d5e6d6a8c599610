# What may a cluster delete from its bucket?

## The problem

The first release inferred two things from revision numbers: a manifest with a higher one was its own future, and an object with a lower one that its catalog
did not name was garbage. Aimed tests on real processes broke both. A drill on copied disks made production lose 12,462 of 35,600 points and serve 2,250 of the drill's.
A bucket restored from before a merge had all 96 of its objects deleted. An empty bucket was written as if it were the real one, and a full one could not be freed.

## Telling one's own objects from a copy's

A copy has the same cluster id, folders and revisions, and does not know that it is a copy.

| Option | Why not, or why |
|---|---|
| The newest start wins, or a conditional put of the manifest | A drill can then stop production |
| A list of retired names in the catalog, each forgotten once deleted | An upload that lands after its name was forgotten stays for ever, and a manifest that lands late looks like a rival's |
| A random id for each leader, with no commit for each manifest | The copy inherits the id of production's running leader, and takes its manifests for its own while the catalog is idle |
| That id, with the range of revisions that it made, and a commit before each manifest | Chosen. One rule says whether the log committed a name, for manifests and segments alike, however late they land |

Objects from before the two parted belong to both. No rule on names can protect those, so they rest on the one timing assumption: a process deletes what it did not upload only after
a day in which no rival has written a manifest.

My first beat followed the hot retention. A drill that shortens its retentions would then have waited 8 s for an original that speaks every 5 minutes. I added a memory of the slowest beat and a
field in each manifest, and then removed both: the beat now follows the late window, which cannot change.

My first lineage kept a fixed number of idle writers. Under 640 leaders that never lasted for a sweep, it forgot writers whose objects were still there, and then reported them as a rival. A writer is now
forgotten only after a finished sweep.

## Adoption stays, for one moment

Never adopting would strand what a lost majority had merged. So a group adopts once after an operator has rebuilt it, and only a manifest that continues its own lineage with no fork.
The price: a cluster whose disks are all put back to yesterday, with no `recover`, no longer picks up today's cold data by itself. It cannot be told from a drill. Those objects stay until they expire.

## An old bucket

Stopping all deletion while any segment is missing would let one lost object keep expired data for years. Names therefore carry the end of their time. What has expired needs no replacement and goes;
anything else that is older than a missing segment stays.

## Whose bucket is it?

A group with no cold data cannot tell an empty bucket from the right one, and most groups of a young cluster have none. So whether the bucket has been marked is kept by control.

## Versions

Versions of dead objects are removed by the sweep, from a listing of versions, and not by each delete. That also finds what the first release left, and a version under a lock is met again by every sweep, so
status goes on saying so after a restart.
