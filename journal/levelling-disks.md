# A new store takes over stored bytes

A new store got three empty groups, and its share of the load within seconds. But only new points came, so a full disk beside it emptied over a whole hot retention of 8 days.

| Option | Outcome |
|---|---|
| The newcomer takes two old replicas, and founds one group with their two stores | Not built. It leaves the neatest layout, but the newcomer carries little load until its copies end, a quarter of an hour later |
| Move old partitions' files between groups | Not built. It is a new protocol, and reads assume that a partition stays in its group |
| **Keep the new groups, and add a rule that moves whole replicas by bytes** | Kept. It needs no memory of who is new, so it outlasts a change of control's leader, and it also relieves a disk that is simply too small |

**No churn.** Bytes follow load, and the autopilot lets loads differ from 0.70 to 1.17 of the mean. So a taker must hold under 55% of the giver's bytes, which load alone cannot cause. Going by fullness alone would feed a large disk for ever, since the autopilot
then evens the load again. The exception is a disk over 85% full, and its taker must stay under 70%.

**The giver is then short of a group.** It takes the newcomer's seat in one of the nearly empty groups if it can, and otherwise founds one.

**A wrong guess.** I took a replica's room to be free once the view had dropped it. The store's next report is later than that, so in the model a small disk gave away a second replica. A dropped replica now counts for 30 s more.

On real processes, six stores with disks of 400 MiB held 218 MiB each, under light writes. Nine seconds after a seventh got its groups, two replicas began to move. Three stores ended at 145 MiB and nothing moved in the next 110 s. All 263,760,000 old points and 436,200 new ones were read back.

**The limit** is the size of a replica, a third of a store. One new store relieves two or three old ones by that much, and the others only as their data ages.
