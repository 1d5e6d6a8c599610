# Restoring from a bucket

## The problem

With the stores' disks gone, three years of intact history in the bucket could not be read, and there was no backup.

## What the bucket keeps

| Option | Why not, or why |
|---|---|
| Each group's checkpoint | It has the open window too, but every flush would be uploaded, at several times a block's bytes for each point |
| The blocks, and the open window as one more block every 5 minutes | Each point would be coded four more times, and coding is a large part of what a point costs |
| The blocks alone | Chosen. It loses the late window and up to a span, not the 10 minutes that we aimed at. Sealing on-time points early would close that gap |

Every level of merge is uploaded, so that the copies are simply the catalog's blocks. Keeping only the first level would save two thirds of the bytes, and leave a restored cluster 2,000 files a group to merge.

`wattshed bench --meters 450000 --interval 3s --batch 5000 --duration 45s --heat-for 0s --late-window 12s --max-delay 3s --hot-retention 240s --settle 10s --queries 5 --audit-share 0.01`, with the servers
on 2 CPUs of a busy machine, gave 167, 160 and 155 k points a CPU-second with the mirror, and 168, 171 and 170 k with no cold store at all. That is about 5%, the cold store's own process included. Its blocks are of 4 s, so this
overstates what requests and manifests cost at the defaults.

The timeline and the settings are inside each manifest. An object of their own needed a rule for who writes it, who deletes it, and whose it is when there is a rival. Inside the manifest it has all three already, and no
manifest can be newer than its timeline.

## How a group gets its first state

An edit that names the restored blocks would leave a replica with a catalog whose blocks it lacks, and no sources to read in their place. Every read would have to know about such holes, or read hot blocks from the bucket.
Instead, the group's record names a manifest, and each founding replica makes the same first state from it before it opens. Nothing else in the system knows that the group was restored.

The price is that the cluster serves only once the hot tier has been downloaded, which at full size is most of an hour and not the minute that we aimed at. Cold data, which is ten times as much, is read in place.

## Backups

A backup has the layout of a cluster's own bucket, so one restore and one check serve both. It takes no lease on the source's objects: if a merge replaces one in mid-copy, the next attempt copies the
replacement and keeps the rest. It deletes nothing, since the mistake that a backup guards against may be a retention that was set too short.

I first told one backup from another by the time at which it began. Cluster time moves in steps and can fall, so a second backup could have been reported as whole without copying anything. Each now has a random id.
The simulator found another false claim, in one of 300 seeds: when all sealed data had expired, a restore said that it lacked nothing, though the open windows were gone.
A second seed showed that a margin of time cannot cover a group whose first points are not sealed yet, so a restore now names such groups.

A review found two ways to destroy a last copy. A backup had the cluster's own mark, so a cold URL could be pointed at it, and the sweep then removed its manifests. And a group that was made again from nothing swept the copies of
the blocks that it had lost. Backups now have a mark of their own, and a group with a gap deletes only what has expired.
