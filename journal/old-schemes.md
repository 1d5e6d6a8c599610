# Keeping old schemes out of memory

## The problem

The timeline outlives its data, and every node held all of it. At a few changes an hour, three years is tens of thousands of
schemes. Each node would read them at its start, a new node would be sent them, and control would write them into every checkpoint.

## Options

- **Page the timeline on every node.** It keeps reads exact, but makes finding a read's groups an I/O that can fail, and a
  three-year read would page through the whole history. A new node still has to fetch it all. Not built.
- **Drop schemes with their data.** That bounds nothing without a cold tier, and deleting layout ahead of data is a known way to lose it.
- **Fold them.** Storage is by group, and a group returns only what it holds. So a read does not need the partitions, only a
  *superset* of the groups. Old schemes become a coarse map: for each group and 30 days, the ranges of ids that it held.

We fold. The full schemes go to sealed files in the control group's checkpoint, which gives them replication, scrubbing and mending for
nothing. Losing those files would lose a listing, and never a point.

`go test ./internal/data/timeline -run '^$' -bench FoldedSize`, five groups, a scheme every 4.5 hours:

| Schemes | Days | Whole, as JSON | Folded |
|---|---|---|---|
| 2,000 | 376 | 345 kB | 196 kB |
| 20,000 | 3,750 | 3,538 kB | 245 kB |

## What it costs

A read of folded time may ask a group that held the meter at another time in those 30 days, and fails if that group is down. A fold
is sent as a number, not as its result, so every holder must fold in the same fixed steps.

## A wrong guess

We first put this off as too large for what it gives, thinking of the first option. It became small once we saw that the read path
never uses a partition for anything but its group.
