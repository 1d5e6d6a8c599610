# One catalog for both tiers

## The problem

Each replica kept its own list of blocks, and planned its own seals and merges. A follower asked the leader for a file by its label, and built it itself if none came in time. So replicas could differ, and
no record said what a merge had been made from. A merge removed whatever overlapped its span, and after a change of the retention that lost a block on every replica: 154 of 193 points.

The cold tier had a catalog in the log, with one fence: any op voided the upload under way. That cannot carry blocks too. A seal every 5 minutes would void every handover that takes 15.

## What an edit rests on

An exhaustive search of three rules (now `model/catalog.pml`) left one. The revision as a fence never lets anything go cold. Names alone let a handover remove a block that it had not read. So an edit names its inputs, a handover names
every block with some of its time, and the catalog itself counts the points on both sides. The old bug would now need three mistakes at once, and the simulator's planted bug makes all three.

A block may reach across the end of a handover. The catalog then takes from it whatever the other inputs do not account for, and the count is checked in full when the rest of that block goes. Only after a lost majority or an
upgrade is a block's count unknown.

## When does a replica have a block?

| Option | Why not, or why |
|---|---|
| Apply waits until the file is here | A merged block of 8 hours takes minutes to fetch, and the follower would acknowledge nothing meanwhile |
| A replica moves from one whole catalog to a later one | That same fetch holds up every seal behind it, and the window grows |
| It takes each stretch of time whose blocks are all here | Chosen. The same few lines bring together replicas that sealed apart under the first release, so there is no migration of blocks |

A follower's word that it holds an offered file does not outlast its restart, since a replica that opens drops whatever its checkpoint lacks. Making it durable would force a flush for each seal. Instead the sources stay until the output is in a
checkpoint, and a leader that can get a committed block from no one builds it again. Every power cut of a whole group runs that path, so it is well worn.

## What it gave up

- Time goes cold only once it is sealed. With a hot retention as short as the late window, that adds up to two spans.
- Followers fetch the top level of merge too, which they used to copy together locally. That is one more copy of the hot data over the network, about 1.7 B a point for each follower.
- Sealing needs a majority that applies its log, where each replica used to manage alone.

## Getting a file

One routine copies a file, by a name that holds its hash. A replica learns names in three ways: from the catalog, from a peer's checkpoint when it is new, damaged or resting, and from the leader's flush. The files of
a flush stay out of the catalog, since a follower can always make its own, and a commit would make each flush wait for a majority.

[Layers](layers.md) came later, and rest on the rule that an edit names every file that it touches.
