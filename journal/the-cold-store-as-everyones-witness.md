# How can every layout lean on the cold store?

**The problem.** [A live majority](a-live-majority.md) made the cold store a witness of groups of exactly three stores, while every store reached it. A control of five, a member with no key, one store with a bad route, and a bucket that had just moved each made a power cut need an operator.

## Groups of over three

A record needs half of a list, and a proof more than half, without the asker's own node.

| List, for five members | Two die in a power cut | One dies while the cold store is away |
|---|---|---|
| The members, as before | Waits: two answers of three | Goes on |
| The cold store alone, as for three | Goes on | Waits, and every failover pays for the cold store |
| The members and the cold store | Waits: three answers of four | Goes on |
| **The members, and the cold store twice** | Goes on | Goes on |

That table lacked a column, as a tester showed: two die *and* the cold store, because it lay in their zone. The members alone went on then, and the chosen list does not.
So the second entry is a node outside the group wherever one would outlive that zone, as in six nodes with a control of five. Both cases then go on.
With no such node it is a real trade, for the reason that it is with three members: a bare majority that goes on without telling anyone cannot later rule out one old disk. The cold store must then lie outside the zones.

An even number of members needs it only once, and never for a record. No rule of the proofs changed: they count a list's entries, and two entries that always agree are a special case of two witnesses, which the model has.
After a power cut such a proof rests on nodes that have restarted, as it does in a large cluster.

## A store that misses the cold store

| Option | Outcome |
|---|---|
| Keep it on the list while most members reach it | Not enough, on reading. The member that misses it cannot read it for a proof, and if it has the longest log nobody is elected |
| Send a candidate's term as an errand, as a record is | Mends the election, but not the proof |
| **Any store makes the exchange for another node** | Chosen. It is one place, and serves a member of control with no key too |

Control keeps the cold store on a list while no loss that leaves the group a majority takes all its ways there. One report used to take it from all groups.
That had hidden an assumption: only leaders try the cold store, so a silent follower would now pass for a way. A store whose check is late therefore has the others try at once.

## A move

The witness's name has the URL, so a node refused the old name as soon as its view had the move. The group could then not commit the new list without all its members. A node now serves the former name from the former bucket.
Treating the copy as the same witness would be wrong, since it may lack the last records. Two moves within the second that the change of lists takes, beside a dead member, would still wait.

**Cost.** Groups of over three with too few other nodes now write to the cold store every 5 s. The failover of a group whose survivor has not yet noticed that it misses the cold store takes 1.3 s longer.
